"""Steps that the demo, the benchmarks and the tests share."""

from __future__ import annotations

import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NoReturn

from .lab import UNDERSTUDY, Lab, LabError
from .load import Load
from .servers import Server


@contextmanager
def temporary_lab(make_server: Callable[[Path], Server], program: Path = UNDERSTUDY,
                  in_memory: bool = False, **options: Any) -> Iterator[tuple[Lab, Server]]:
    """A lab and an empty data folder in $TMPDIR, or in /var/tmp, which is on a real disk.

    `program` makes the lab as well as its nodes, since each build knows only its own settings.
    """
    parent = "/dev/shm" if in_memory else os.environ.get("TMPDIR", "/var/tmp")
    with tempfile.TemporaryDirectory(prefix="understudy-", dir=parent) as folder:
        os.chmod(folder, 0o711)
        server = make_server(Path(folder) / "data")
        server.data.mkdir(exist_ok=True)
        with Lab(Path(folder) / "lab", program) as lab:
            try:
                yield lab.up(server.command, data=server.data, **options), server
            except (AssertionError, LabError):
                print(lab.logs(lines=15), file=sys.stderr)
                raise


def pause_caused_by(load: Load, disturb: Callable[[], object]) -> float:
    """The longest pause of any connection, in milliseconds, from a fault until traffic flows."""
    start = time.time()
    disturb()
    load.wait_until_flowing()
    return load.worst_pause_since(start)


def run_script(main: Callable[[], int]) -> NoReturn:
    """Ends with main's exit code, or with one line that says what went wrong."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(main())
    except (LabError, OSError) as error:
        sys.exit(f"{Path(sys.argv[0]).name}: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
