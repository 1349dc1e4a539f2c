"""The rows of bench/table about long runs at peak load, which hold several checkpoints."""

from __future__ import annotations

import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .lab import Lab
from .measure import Bench, Line
from .pause_rows import crashes
from .servers import Server, diod, redis

HOT = {"preset": "hot"}
TWICE_HOT = {"preset": "hot", "requests": 50_000, "upload_mb": 312, "download_mb": 500}


def undisturbed(bench: Bench, measure: str, traffic: dict[str, Any],
                backups: int = 2) -> Iterator[Line]:
    with bench.lab(diod) as (lab, server):
        if backups == 1:
            lab.crash("backup")
        with bench.load(lab, server, threads=4, **traffic) as load:
            start, before = time.time(), lab.group()
            time.sleep(bench.long_seconds)
            after = lab.group()
            rows = [row for row in load.rows if row["time"] > start]
            result = load.finish().check(max_pause_ms=float("inf"))
    worst = sorted(rows, key=lambda row: -row["pause_ms"])[:6]
    print("longest pauses:", ", ".join(f"{row['pause_ms']:.0f} ms at {row['time'] - start:.1f} s"
                                       for row in worst), file=sys.stderr)
    made = next(each["checkpoint"] for each in after["replicas"]
                if each["name"] == before["primary"])
    yield Line(bench.titled(f"{measure} for {bench.long_seconds:g} s"),
               "{requests_per_second:,.0f}/s, p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f}, "
               .format_map(result) + f"worst pause {worst[0]['pause_ms']:.0f}; the primary "
               f"borrowed {made.get('borrowed', 0)} of {made['count']} memory images, and stood "
               f"for {made['pause_ms']:.0f} ms at most"
               + "; it changed" * (after["epoch"] != before["epoch"]),
               "10; 75 ms", result["p99_ms"] <= 10 and worst[0]["pause_ms"] <= 75)


def hot(bench: Bench) -> Iterator[Line]:
    return undisturbed(bench, "The hot load", HOT)


def hot_with_one_backup(bench: Bench) -> Iterator[Line]:
    return undisturbed(bench, "The hot load on two replicas", HOT, backups=1)


def crash_twice_hot(bench: Bench) -> Iterator[Line]:
    return crashes(bench, "twice the hot load", 250, TWICE_HOT)


def crash_large_redis(bench: Bench) -> Iterator[Line]:
    def saving_redis(data: Path) -> Server:
        return redis(data, "--appendonly", "yes", "--save", "10 1", "--enable-debug-command", "yes")

    def fill(lab: Lab) -> None:
        for part in range(20):
            lab.run("redis-cli", "-h", "server", "debug", "populate", 50_000, f"part{part}", 950)
        lab.wait_ready()

    return crashes(bench, "Redis with 1 GB, an append-only file and forked saves", 150, {},
                   saving_redis, fill)
