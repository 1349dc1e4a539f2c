"""The rows of bench/table about light clients beside others that want all of the server."""

from __future__ import annotations

import statistics
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .lab import Lab
from .measure import Bench, Line
from .servers import Server, diod, redis

# A bulk load, as `redis-cli --pipe` sends one. Its bytes are few, and Redis computes long on each.
SORTING_CLIENT = r"""
import socket, sys, threading, time
connection = socket.create_connection(("server", 6379))
connection.sendall(b"RPUSH list %s\r\n" % b" ".join(b"%d" % (100 + n * 37 % 900)
                                                    for n in range(1000)))
connection.recv(100)
def send():
    while True:
        connection.sendall(b"SORT list LIMIT 0 1\r\n" * 1000)
threading.Thread(target=send, daemon=True).start()
seconds, received = float(sys.argv[1]), 0
end = time.monotonic() + seconds
while time.monotonic() < end:
    received += len(connection.recv(1 << 20))
print(f"{received / 13 / seconds:,.0f} sorts/s")
"""

FILES_COME_AND_GO = 'mkdir "$0" && cd "$0" && seq 300000 | xargs touch && rm -r "$0"'

# Sets a neighbour up, and gives what then disturbs the others and says how much it got done.
Neighbour = Callable[[Lab, Server], AbstractContextManager[Callable[[], str]]]


@dataclass(frozen=True)
class Seen:
    """By the light clients. Percentiles are medians over the generator's lines of progress."""

    p50: float
    p99: float
    worst: float
    upload: float
    neighbour: str
    hand_overs: int

    def __str__(self) -> str:
        return (f"p50 {self.p50:.1f} ms, p99 {self.p99:.1f}, worst {self.worst:.0f}, "
                f"{self.upload:.1f} MB/s in, beside {self.neighbour}"
                + f", {self.hand_overs} changes of primary" * (self.hand_overs > 0))


def watch(bench: Bench, make_server: Callable[[Path], Server], neighbour: Neighbour, bare: bool,
          **options: Any) -> Seen:
    with (bench.lab(make_server, bare) as (lab, server), bench.load(lab, server, **options) as load,
          neighbour(lab, server) as disturb):
        def takeovers() -> int:
            return 0 if bare else len(lab.understudy("history").stdout.splitlines())

        before, start = takeovers(), time.time()
        done = disturb()
        rows = [row for row in load.rows if row["time"] > start]
        load.wait_until_flowing(120)
        busy = [row for row in rows if row["requests_per_second"]] or load.rows[-1:]
        seen = Seen(statistics.median(row["p50_ms"] for row in busy),
                    statistics.median(row["p99_ms"] for row in busy), load.worst_pause_since(start),
                    statistics.mean(row["upload_mb_per_second"] for row in rows or busy), done,
                    takeovers() - before)
        load.finish().check(max_pause_ms=float("inf"))
    return seen


def row(bench: Bench, measure: str, target: str, is_met: Callable[[Seen], bool],
        make_server: Callable[[Path], Server], neighbour: Neighbour,
        **options: Any) -> Iterator[Line]:
    ours = watch(bench, make_server, neighbour, False, **options)
    result = str(ours)
    if bench.with_bare:
        result += f"; bare {watch(bench, make_server, neighbour, True, **options)}"
    yield Line(bench.titled(measure), result, target, is_met(ours) and ours.hand_overs == 0)


def greedy_client(bench: Bench) -> Iterator[Line]:
    @contextmanager
    def sorter(lab: Lab, _: Server) -> Iterator[Callable[[], str]]:
        yield lambda: lab.run(sys.executable, "-c", SORTING_CLIENT, bench.seconds,
                              timeout=bench.seconds + 120).stdout.strip()

    return row(bench, "1,000 light Redis clients beside a greedy one", "p99 15 ms, worst 150",
               lambda seen: seen.p99 <= 15 and seen.worst <= 150, redis, sorter,
               connections=1000, upload_mb=1, download_mb=2)


def busy_job(bench: Bench) -> Iterator[Line]:
    @contextmanager
    def job(lab: Lab, server: Server) -> Iterator[Callable[[], str]]:
        def disturb() -> str:
            start, command = time.monotonic(), ("sh", "-c", FILES_COME_AND_GO, server.data / "junk")
            if lab.bare:
                lab.run(*command, timeout=300)
            else:
                lab.understudy("exec", "--", *command, timeout=300)
            return f"a job of {time.monotonic() - start:.1f} s"
        yield disturb

    return row(bench, "1,000 light Redis clients while `exec` makes and removes 300,000 files",
               "p99 15 ms, worst 150", lambda seen: seen.p99 <= 15 and seen.worst <= 150, redis,
               job, connections=1000, upload_mb=1, download_mb=2)


def crowd(bench: Bench) -> Iterator[Line]:
    @contextmanager
    def others(lab: Lab, server: Server) -> Iterator[Callable[[], str]]:
        with bench.load(lab, server, connections=6000, requests=200_000, threads=4) as load:
            def disturb() -> str:
                time.sleep(bench.seconds)
                return ("{requests_per_second:,.0f} requests/s that waited up to "
                        "{worst_pause_ms:.0f} ms".format_map(load.finish().check(float("inf"))))
            yield disturb

    return row(bench, "The mean load beside 6,000 clients that offer 200,000 requests/s",
               "p50 20 ms, worst 300", lambda seen: seen.p50 <= 20 and seen.worst <= 300, diod,
               others)


def mass_leave(bench: Bench) -> Iterator[Line]:
    # A bare diod may open 20,000 files, and needs two for each client.
    half: dict[str, Any] = {"connections": 4500, "requests": 3000, "upload_mb": 8,
                            "download_mb": 12}

    @contextmanager
    def leavers(lab: Lab, server: Server) -> Iterator[Callable[[], str]]:
        with bench.load(lab, server, **half) as load:
            def disturb() -> str:
                load.finish().check(float("inf"))
                time.sleep(3)
                return "4,500 that leave"
            yield disturb

    return row(bench, "4,500 diod clients while as many leave at once", "worst 300 ms",
               lambda seen: seen.worst <= 300, diod, leavers, **half)
