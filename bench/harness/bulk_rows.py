"""The rows of bench/table about work on a whole share: `init`, `export` and `prefill`."""

from __future__ import annotations

import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from .lab import Lab
from .load import plant
from .measure import Bench, Line
from .servers import diod


def timed(work: Callable[[], object]) -> float:
    start = time.monotonic()
    work()
    return time.monotonic() - start


def write_files(folder: Path, count: int, size: int) -> None:
    folder.mkdir()
    for number in range(count):
        Path(f"{folder}/file-{number}").write_bytes(os.urandom(size))


def write_deep_trees(folder: Path) -> None:
    folder.mkdir()
    for tree in range(50):
        for depth in range(500):
            write_files(Path(f"{folder}/{tree}{'/d' * depth}"), 1, 100)


def init_and_export(bench: Bench, files: str, write: Callable[[Path], None]) -> Iterator[Line]:
    """Nothing is removed meanwhile: ext4 without a journal is then slow to make files."""
    parent = os.environ.get("TMPDIR", "/var/tmp")
    with tempfile.TemporaryDirectory(prefix="understudy-", dir=parent) as name:
        data = Path(name, "data")
        write(data)
        subprocess.run(["sync", "-f", data], check=True)
        plain = timed(lambda: subprocess.run(["sh", "-ec", "cp -a data copy; sync -f copy"],
                                             cwd=name, check=True))
        with Lab(Path(name, "lab"), bench.program) as lab:
            init = timed(lambda: lab.up(diod(data).command, data=data, timeout=3600))
            export = timed(lambda: lab.understudy("export", Path(name, "export"), timeout=3600))
    for what, seconds in ("`init`, until three replicas are ready", init), ("`export`", export):
        yield Line(f"{what}, of {files}", f"{seconds:.1f} s; `cp -a` {plain:.1f}",
                   "1.5× `cp -a`", seconds <= 1.5 * plain)


def million_files(bench: Bench) -> Iterator[Line]:
    return init_and_export(bench, "a million files", lambda data: plant(data, "walk"))


def large_files(bench: Bench) -> Iterator[Line]:
    return init_and_export(bench, "four files of 512 MiB",
                           lambda data: write_files(data, 4, 512 << 20))


def deep_trees(bench: Bench) -> Iterator[Line]:
    return init_and_export(bench, "50 trees that are 500 deep", write_deep_trees)


def huge_folder(bench: Bench) -> Iterator[Line]:
    return init_and_export(bench, "500,000 files in one folder",
                           lambda data: write_files(data, 500_000, 0))
