"""The load generator from Python."""

from __future__ import annotations

import json
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .lab import BUILD, Json, Lab, LabError, Word, flags, wait_for, with_port
from .servers import Server

GENERATOR = BUILD / "understudy-load"
PROMISED_PAUSE_MS = 1500


def plant(folder: Path, preset: str, **options: Any) -> None:
    """Writes the files that the preset expects to find."""
    subprocess.run([GENERATOR, "9p", *flags(plant=True, export=folder, preset=preset, **options)],
                   check=True)


class Result(dict[str, Any]):
    """The generator's JSON result; bench/README.md lists the fields."""

    def summary(self) -> str:
        return "\n".join([
            "{verified} of {connections} connections verified, {refused} refused, {resets} resets, "
            "{wrong_bytes} wrong bytes, {unanswered} requests unanswered, "
            "worst pause {worst_pause_ms:.0f} ms".format_map(self), *self["errors"]])

    def check(self, max_pause_ms: float = PROMISED_PAUSE_MS) -> Result:
        """Fails unless every connection came through whole, and none paused for too long."""
        if not self["intact"] or self["worst_pause_ms"] >= max_pause_ms:
            raise AssertionError(self.summary())
        return self


class Load:
    """Checked traffic from a lab's client machine, until finish().

    It takes the generator's options, such as `preset="hot"` or `connections=300`. A `with` block
    starts once all connections are open and warm.
    """

    def __init__(self, lab: Lab, server: Server, targets: list[str] | None = None,
                 **options: Any) -> None:
        self.rows: list[Json] = []
        self._folder = tempfile.TemporaryDirectory(prefix="understudy-load-")
        self._result = Path(self._folder.name) / "result.json"
        # A bare diod's backlog is 5.
        window = 4 if lab.bare and server.protocol == "9p" else 64
        options = {"seconds": 0, "interval": 0.2, "connect_window": window,
                   "export": server.data, **server.access, **options}
        command: list[Word] = [
            GENERATOR, server.protocol,
            *(targets or [with_port(address, server.port) for address in lab.addresses]),
            *flags(result=self._result, json_progress=True, **options)]
        self.process = lab.spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                                 text=True, start_new_session=True)
        self._reader = threading.Thread(target=self._read_progress, daemon=True)
        self._reader.start()

    def __enter__(self) -> Load:
        self.wait_until_connected()
        self._wait_for_row(lambda row: row["phase"] == "measuring", "the warm-up to end", 300)
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()
        self._folder.cleanup()

    def wait_until_connected(self, timeout: float = 300) -> None:
        self._wait_for_row(lambda row: row["phase"] != "connecting", "all to connect", timeout)

    def wait_until_flowing(self, timeout: float = 30) -> None:
        """Returns once no request from before this call is still unanswered."""
        start = time.time()
        self._wait_for_row(
            lambda row: row["time"] - row["stall_ms"] / 1000 > start and row["requests_per_second"],
            "the traffic to flow", timeout)

    def wait_until_idle(self, timeout: float = 3600) -> None:
        """For a preset whose work has an end."""
        self._wait_for_row(lambda row: row["phase"] == "measuring" and not (
            row["stall_ms"] or row["requests_per_second"]), "the work to end", timeout)

    def worst_pause_since(self, start: float) -> float:
        """In milliseconds, from a time.time() until the latest line of progress."""
        return max((row["pause_ms"] for row in self.rows if row["time"] > start), default=0.0)

    def finish(self, timeout: float = 300) -> Result:
        """Ends the traffic, and has every connection verify its state."""
        self.process.send_signal(signal.SIGTERM)
        return self.wait(timeout)

    def wait(self, timeout: float | None = None) -> Result:
        """For a run that was given `seconds`."""
        self.process.wait(timeout)
        self._reader.join()
        if not self._result.exists() or not self._result.stat().st_size:
            assert self.process.stderr
            raise LabError(f"the generator ended with {self.process.returncode}: "
                           f"{self.process.stderr.read()}")
        return Result(json.loads(self._result.read_text()))

    def _read_progress(self) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            self.rows.append(json.loads(line))

    def _wait_for_row(self, wanted: Callable[[Json], object], what: str, timeout: float) -> None:
        def seen() -> bool:
            ended = not self._reader.is_alive()
            if any(map(wanted, reversed(self.rows[-50:]))):
                return True
            if ended:
                raise LabError(f"while waiting for {what}: {self.wait().summary()}")
            return False

        wait_for(seen, what, timeout)
