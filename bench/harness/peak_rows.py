"""The rows of bench/table about long runs at peak load, which hold several checkpoints."""

from __future__ import annotations

import re
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .disk_limits import megabytes_written, write_together
from .lab import Lab
from .measure import Bench, Line
from .pause_rows import crashes
from .servers import Server, diod, redis

HOT = {"preset": "hot"}
TWICE_HOT = {"preset": "hot", "requests": 50_000, "upload_mb": 312, "download_mb": 500}
THRICE_HOT = {"preset": "hot", "requests": 75_000, "upload_mb": 468, "download_mb": 750}
HOT_LOGS_MB_PER_SECOND = 3 * 160


def explain_pauses(lab: Lab, rows: list[dict[str, Any]], start: float) -> None:
    """Prints what the nodes have logged of pauses, and the longest that clients saw."""
    for node in lab.nodes():
        for line in re.findall(r".*Longest waits.*", node.log.read_text())[-3:]:
            print(f"{node.name}: {line}", file=sys.stderr)
    shown: list[float] = []
    for row in sorted(rows, key=lambda row: -float(row["unprobed_pause_ms"])):
        if len(shown) < 4 and all(abs(row["time"] - other) > 1 for other in shown):
            shown.append(row["time"])
            print("{unprobed_pause_ms:.0f} ms at {:.1f} s, beside p50 {p50_ms:.0f} and p99 "
                  "{p99_ms:.0f}; the clients' own threads were {own_lag_ms:.0f} late"
                  .format(row["time"] - start, **row), file=sys.stderr)


def undisturbed(bench: Bench, measure: str, traffic: dict[str, Any],
                backups: int = 2) -> Iterator[Line]:
    with bench.lab(diod) as (lab, server):
        if backups == 1:
            lab.crash("backup")
        with bench.load(lab, server, threads=4, **traffic) as load:
            start, before = time.time(), lab.group()
            disk = lab.folder.parents[1]
            written = 0 if bench.in_memory else -megabytes_written(disk)
            time.sleep(bench.long_seconds)
            written += 0 if bench.in_memory else megabytes_written(disk)
            after = lab.group()
            rows = [row for row in load.rows if row["time"] > start]
            result = load.finish().check(max_pause_ms=float("inf"))
        explain_pauses(lab, rows, start)
    worst, probed = (max(row[key] for row in rows) for key in ("unprobed_pause_ms", "pause_ms"))
    made = next(each["checkpoint"] for each in after["replicas"]
                if each["name"] == before["primary"])
    p99_limit, limit = 10 if bench.in_memory else 25, 75.0
    if not bench.in_memory:
        paced = write_together(disk, bench.long_seconds, 2**18, HOT_LOGS_MB_PER_SECOND)
        flat_out = write_together(disk, bench.long_seconds / 5, 2**20, float("inf"))
        limit += 2 * paced.longest_ms
        yield Line("The disk by itself, with three durable writers",
                   f"its longest stall was {paced.longest_ms:.0f} ms at {paced.mb_per_second:.0f} "
                   f"MB/s, and {flat_out.longest_ms:.0f} at its most, "
                   f"{flat_out.mb_per_second:.0f}; the group wrote "
                   f"{written / bench.long_seconds:.0f}")
    yield Line(bench.titled(f"{measure} for {bench.long_seconds:g} s"),
               "{requests_per_second:,.0f}/s, p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f}, "
               .format_map(result) + f"worst pause {worst:.0f}, or {probed:.0f} with clients' own "
               "BBR probes; the primary "
               f"borrowed {made.get('borrowed', 0)} of {made['count']} memory images, and stood "
               f"for {made['pause_ms']:.0f} ms at most"
               + "; it changed" * (after["epoch"] != before["epoch"]),
               f"{p99_limit}; {limit:.0f} ms", result["p99_ms"] <= p99_limit and worst <= limit)


def hot(bench: Bench) -> Iterator[Line]:
    return undisturbed(bench, "The hot load", HOT)


def hot_with_one_backup(bench: Bench) -> Iterator[Line]:
    return undisturbed(bench, "The hot load on two replicas", HOT, backups=1)


def crash_twice_hot(bench: Bench) -> Iterator[Line]:
    return crashes(bench, "twice the hot load", 250, TWICE_HOT)


def crash_thrice_hot(bench: Bench) -> Iterator[Line]:
    return crashes(bench, "three times the hot load", 250, THRICE_HOT)


def crash_large_redis(bench: Bench) -> Iterator[Line]:
    def saving_redis(data: Path) -> Server:
        return redis(data, "--appendonly", "yes", "--save", "10 1", "--enable-debug-command", "yes")

    def fill(lab: Lab) -> None:
        for part in range(20):
            lab.run("redis-cli", "-h", "server", "debug", "populate", 50_000, f"part{part}", 950)
        lab.wait_ready()

    return crashes(bench, "Redis with 1 GB, an append-only file and forked saves", 150, {},
                   saving_redis, fill)
