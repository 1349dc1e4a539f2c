"""Records what one machine does with its time, for bench/breakdown. It runs on that machine."""

from __future__ import annotations

import http.client
import json
import mmap
import os
import re
import socket
import statistics
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from .lab import Json
from .stages import METRICS_PORT, histograms_in
from .usage import card_bytes, family_of, thread_use

# A failover takes a few of the first. The second costs the node's own thread a page of metrics.
GLANCE_SECONDS, SURVEY_SECONDS = 0.005, 0.25
CLOSED_PORT = 9
SMALL_WRITE = 8192


def median_ms(action: Callable[[], object]) -> float:
    times = []
    for _ in range(200):
        start = time.perf_counter()
        action()
        times.append(1000 * (time.perf_counter() - start))
        time.sleep(0.002)
    return statistics.median(times)


def measure_hardware(folder: Path, peer: str) -> Json:
    """Of an idle machine. The peer's kernel answers a call to a closed port by itself."""
    def call() -> None:
        with socket.socket() as caller:
            caller.connect_ex((peer, CLOSED_PORT))

    piece = mmap.mmap(-1, SMALL_WRITE)
    with tempfile.NamedTemporaryFile(dir=folder) as file:
        direct = os.open(file.name, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
        write_ms = median_ms(lambda: os.pwrite(direct, piece, 0))
        os.close(direct)
    return {"round_trip_ms": median_ms(call), "write_ms": write_ms}


def fetch(path: str) -> str:
    connection = http.client.HTTPConnection("127.0.0.1", METRICS_PORT, timeout=2)
    try:
        connection.request("GET", path)
        return connection.getresponse().read().decode().strip()
    except (OSError, http.client.HTTPException):
        return ""
    finally:
        connection.close()


def is_primary(page: str) -> bool:
    return bool(re.search(r"(?m)^understudy_replica_primary\{.*\} 1$", page))


def thread_times(pid: int) -> list[float]:
    """Seconds on a processor and in its queue, and whether it is blocked in the kernel now."""
    try:
        running, queued, _ = Path(f"/proc/{pid}/schedstat").read_text().split()
        state = Path(f"/proc/{pid}/task/{pid}/stat").read_text().rpartition(") ")[2][0]
    except (OSError, ValueError, IndexError):
        return [0, 0, 0]
    return [int(running) / 1e9, int(queued) / 1e9, int(state == "D")]


class Probe:
    """Follows a node until it ends. The node's own thread and the server's each do all their work
    in turn, so these two are looked at often."""

    def __init__(self, pid: int, state: Path, record: Path) -> None:
        device = state.stat().st_dev
        self._disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self._node, self._server = pid, 0
        self._record = record.open("a", buffering=1)
        self._glances: list[list[float]] = []

    def run(self) -> None:
        threading.Thread(target=self._glance, daemon=True).start()
        cpu_seconds: dict[int, tuple[str, float]] = {}
        while (threads := thread_use(family_of(self._node))):
            cpu_seconds.update({tid: (use.name, use.cpu_seconds) for tid, use in threads.items()})
            _, self._server = max(((use.cpu_seconds, tid) for tid, use in threads.items()
                                   if use.name == "understudy-runt"), default=(0, 0))
            by_name: Counter[str] = Counter()
            for name, seconds in cpu_seconds.values():
                by_name[name] += seconds  # type: ignore[assignment]
            page = fetch("/metrics")
            glances, self._glances = self._glances, []
            print(json.dumps({
                "time": time.time(), "primary": is_primary(page), "ready": fetch("/ready"),
                "stages": histograms_in(page), "cpu": by_name, "card": card_bytes(self._node),
                "disk": self._disk_use(), "glances": glances}), file=self._record)
            time.sleep(SURVEY_SECONDS)

    def _glance(self) -> None:
        while True:
            self._glances.append([round(value, 4) for value in (
                time.time(), *thread_times(self._node), *thread_times(self._server))])
            time.sleep(GLANCE_SECONDS)

    def _disk_use(self) -> list[float]:
        """Bytes read and written, and seconds with a request under way."""
        with suppress(OSError):  # A folder in memory has no device.
            counts = list(map(int, self._disk.read_text().split()))
            return [counts[2] * 512, counts[6] * 512, counts[9] / 1000]
        return [0, 0, 0]
