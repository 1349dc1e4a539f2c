"""The rows of bench/table about thousands of SMB and NFS sessions."""

from __future__ import annotations

import os
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from .lab import Lab, wait_for
from .load import Load
from .measure import Bench, Line, cpu_line
from .pause_rows import rejoin
from .recovery import copies_made_by, wait_for_checkpoints
from .scenario import pause_caused_by
from .servers import Server
from .shares import ganesha, samba, smbclient
from .usage import memory_bytes, page_table_bytes
from .watch import Watch

# For those who begin or leave together, and for those who were working already.
CROWD_MS, BYSTANDER_MS = 1400, 300


def for_samba(bench: Bench) -> Bench:
    """All sessions begin their work at once, and first break each other's leases."""
    return replace(bench, warm_up=max(bench.warm_up, 25 * bench.scale))


def traffic(bench: Bench, sessions: int, **more: Any) -> dict[str, Any]:
    """The mean load's rates, over this many sessions."""
    return {"connections": round(sessions * bench.scale), "requests": 6000 * bench.scale,
            "upload_mb": 16 * bench.scale, "download_mb": 25 * bench.scale, **more}


def first_pause(load: Load) -> float:
    return float(max(row["pause_ms"] for row in load.rows if row["phase"] != "connecting"))


def latency(bench: Bench, name: str, make_server: Callable[[Path], Server],
            options: dict[str, Any]) -> Iterator[Line]:
    bare, ours = bench.compare(make_server, **options)
    figures = ("{requests_per_second:,.0f} requests/s, p50 {p50_ms:.2f} ms, p99 {p99_ms:.1f}, "
               "worst {worst_pause_ms:.0f}").format_map
    measure = bench.titled(f"{options['connections']:,} sessions of {name}")
    if bare:
        yield Line(measure, f"{figures(ours)}; bare {figures(bare)}", "p50 at most 2 ms over bare",
                   ours["p50_ms"] <= bare["p50_ms"] + 2)
    else:
        yield Line(measure, figures(ours))
    yield cpu_line(name, bare, ours)


def faults(bench: Bench, name: str, make_server: Callable[[Path], Server],
           options: dict[str, Any], target_ms: int) -> Iterator[Line]:
    with (bench.lab(make_server) as (lab, server), bench.load(lab, server, **options) as load,
          Watch(lab, load, bench.out / "faults.txt") as watch):
        load.wait_until_flowing(timeout=120)  # Or its tail would count against the checkpoints.
        first = first_pause(load)
        yield Line(f"Worst pause as {options['connections']:,} sessions of {name} all begin work",
                   f"{first:.0f} ms", f"{CROWD_MS:,} ms", first <= CROWD_MS)
        pauses, seconds = {}, {}

        def through(what: str, disturb: Callable[[], object], joiner: str = "") -> None:
            start = time.time()
            pauses[what] = pause_caused_by(load, disturb)
            seconds[what] = time.time() - start
            phases = f" ({watch.phases(joiner, start)})" if joiner else ""
            print(f"{what}: {seconds[what]:.0f} s{phases}; {watch.pauses(start)}; "
                  f"{watch.busy(start)}", file=sys.stderr)

        through("checkpoints", lambda: wait_for_checkpoints(lab, timeout=600))
        rebuilt = lab.primary()
        memory = sum(count(lab.machine(rebuilt).processes())
                     for count in (memory_bytes, page_table_bytes))
        through("crash 1", lambda: lab.crash(rebuilt))
        lab.wipe(rebuilt)
        files = lab.group()["volume"]["used"]
        through("rebuild", lambda: rejoin(lab), rebuilt)
        for number in range(2, min(bench.crashes, 3) + 1):
            victim = lab.primary()
            through(f"crash {number}", partial(lab.crash, victim))
            through(f"return {number}", lambda: rejoin(lab), victim)
        load.finish().check(max_pause_ms=float("inf"))
        yield Line(bench.titled("… through faults"),
                   ", ".join(f"{what} {pause:.0f}" for what, pause in pauses.items()),
                   f"{target_ms} ms", max(pauses.values()) <= target_ms)
        yield Line("… a replica's memory, its checkpoint, and its rebuild",
                   f"{memory / 1e9:.2f} GB, {copied_bytes(lab, rebuilt) / 1e9:.2f} GB of which "
                   f"{files / 1e9:.2f} are files, {seconds['rebuild']:.1f} s")
        if returns := [took for what, took in seconds.items() if what.startswith("return")]:
            yield Line("… from a crashed replica's start until it is ready",
                       ", ".join(f"{took:.1f} s" for took in returns), "15 s", max(returns) <= 15)


def copied_bytes(lab: Lab, name: str) -> int:
    return max((whole for _, whole in copies_made_by(lab, name)), default=0)


def samba_latency(bench: Bench) -> Iterator[Line]:
    return latency(for_samba(bench), "Samba", samba, traffic(bench, 3125))


def samba_defaults(bench: Bench) -> Iterator[Line]:
    return latency(for_samba(bench), "Samba with I/O threads", partial(samba, settings=""),
                   traffic(bench, 3125))


def samba_signed(bench: Bench) -> Iterator[Line]:
    return latency(for_samba(bench), "Samba, signed", samba, traffic(bench, 3125, sign=True))


def samba_faults(bench: Bench) -> Iterator[Line]:
    return faults(for_samba(bench), "Samba, signed", samba, traffic(bench, 3125, sign=True), 150)


def samba_flat_out(bench: Bench) -> Iterator[Line]:
    """The same mix, but far more of it than the server can take."""
    options = traffic(replace(bench, scale=5 * bench.scale), 625, sign=True, patience=120)
    settled = replace(bench, warm_up=max(bench.warm_up, 60 * bench.scale))
    for result, kind in zip(settled.compare(samba, **options), (", bare", "")):
        if not result:
            continue
        served = result["requests_per_second"]
        logons = result["connections"] / result["connect_seconds"]
        yield Line(f"{result['connections']:,} signed sessions of Samba, flat out{kind}",
                   f"{served:,.0f} requests/s", "10,000", None if kind else served >= 10_000)
        yield Line("… their logons", f"{logons:.0f} a second", "100",
                   None if kind else logons >= 100)


def samba_logons(bench: Bench) -> Iterator[Line]:
    stayers, newcomers = round(2125 * bench.scale), round(1000 * bench.scale)
    with (bench.lab(samba) as (lab, server),
          for_samba(bench).load(lab, server, connections=stayers, sign=True) as load):
        start = time.time()
        rush = bench.load(lab, server, connections=newcomers, arrive_over=10, sign=True)
        time.sleep(5)
        lab.crash()
        rush.wait_until_connected()
        took = time.time() - start
        arriving = load.worst_pause_since(start)
        with rush:
            rush.wait_until_flowing()
            load.wait_until_flowing()
            starting, own = load.worst_pause_since(start + took), first_pause(rush)
            primary = lab.machine(lab.primary())
            left = len(primary.processes()) - newcomers
            rush.finish().check(max_pause_ms=float("inf"))
        start = time.time()
        leaving = pause_caused_by(load, lambda: wait_for(
            lambda: len(primary.processes()) <= left, "the newcomers' processes to end", 120))
        gone = time.time() - start
        load.finish().check(max_pause_ms=float("inf"))
    yield Line(f"{newcomers:,} signed logons in 10 s beside {stayers:,} sessions, with a crash",
               f"none refused, all logged on after {took:.1f} s; "
               f"the others waited {arriving:.0f} ms", f"{BYSTANDER_MS} ms",
               arriving <= BYSTANDER_MS)
    for what, theirs, others in (("begin work", own, starting), ("leave", gone * 1000, leaving)):
        yield Line(f"… as the newcomers all {what} at once: they; the others",
                   f"{theirs:.0f} ms; {others:.0f} ms", f"{CROWD_MS:,}; {BYSTANDER_MS}",
                   theirs <= CROWD_MS and others <= BYSTANDER_MS)


def samba_transfers(bench: Bench) -> Iterator[Line]:
    for bare in [False, True][:1 + bench.with_bare]:
        with bench.lab(samba, bare) as (lab, server):
            source = server.data.with_name("source")
            source.write_bytes(os.urandom(512 << 20))
            rates = []
            for script in (f"put {source} big", "get big /dev/null"):
                start = time.monotonic()
                lab.run(*smbclient(script), timeout=600)
                rates.append(source.stat().st_size / (time.monotonic() - start) / 1e6)
        yield Line(f"One smbclient{', bare' * bare}", "{:.0f} MB/s up, {:.0f} down".format(*rates))


def ganesha_latency(bench: Bench) -> Iterator[Line]:
    return latency(bench, "Ganesha", ganesha, traffic(bench, 4000))


def ganesha_faults(bench: Bench) -> Iterator[Line]:
    return faults(bench, "Ganesha", ganesha, traffic(bench, 4000), 100)
