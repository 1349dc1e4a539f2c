"""The rows of bench/table about failovers, and about backups that misbehave."""

from __future__ import annotations

import random
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from .lab import BUILD, Lab
from .load import Result
from .measure import Bench, Line
from .plot import plot_pauses
from .rolling import next_release, roll
from .scenario import pause_caused_by
from .servers import Server, diod


def pause_line(measure: str, pauses: list[float], target_ms: int) -> Line:
    return Line(measure, f"{max(pauses):.0f} ms at worst over {len(pauses)}; median "
                f"{statistics.median(pauses):.0f}, least {min(pauses):.0f}",
                f"{target_ms} ms", max(pauses) <= target_ms)


def crashes(bench: Bench, measure: str, target_ms: int, traffic: dict[str, Any],
            make_server: Callable[[Path], Server] = diod,
            prepare: Callable[[Lab], object] = lambda lab: None) -> Iterator[Line]:
    """Crashes the primary again and again under one set of connections."""
    moments = random.Random(bench.seed)
    at_crash, at_return, probed, rejoining = [], [], [], []
    with bench.lab(make_server) as (lab, server):
        prepare(lab)
        with bench.load(lab, server, threads=4, **traffic) as load:
            for _ in range(bench.crashes):
                time.sleep(moments.uniform(1, 2))
                at_crash.append(pause_caused_by(load, lab.crash))
                start = time.time()
                probed.append(pause_caused_by(load, lambda: rejoin(lab)))
                at_return.append(max(row["unprobed_pause_ms"] for row in load.rows
                                     if row["time"] > start))
                rejoining.append(time.time() - start)
                print(f"crash {at_crash[-1]:.0f} ms, rejoin {at_return[-1]:.0f} ms in "
                      f"{rejoining[-1]:.1f} s", file=sys.stderr)
            result = load.finish()
        yield pause_line(bench.titled(f"Pause at a silent crash, {measure}"), at_crash, target_ms)
        yield Line("… and while the machine rejoins",
                   f"{max(at_return):.0f} ms at worst, median {statistics.median(at_return):.0f}; "
                   f"{max(probed):.0f} with clients' own BBR probes; "
                   f"it took {min(rejoining):.1f} to {max(rejoining):.1f} s; "
                   + "{requests_per_second:,.0f} requests/s and {upload_mb_per_second:.0f} MB/s "
                   "in, p50 {p50_ms:.1f} ms, p99 {p99_ms:.0f}".format_map(result),
                   f"{target_ms} ms", max(at_return) <= target_ms)
        result.check()


def rejoin(lab: Lab) -> None:
    lab.start()
    lab.wait_ready(timeout=300)


def crash_mean(bench: Bench) -> Iterator[Line]:
    return crashes(bench, "mean group", 40, {"preset": "mean"})


def crash_hot(bench: Bench) -> Iterator[Line]:
    return crashes(bench, "hot group", 75, {"preset": "hot"})


def crash_far(bench: Bench) -> Iterator[Line]:
    return crashes(bench, "mean group, clients 30 ms away", 300, {"preset": "mean"},
                   prepare=lambda lab: lab.shape("client", delay_ms=15))


def crashes_with(bench: Bench, gateway: str, which: str, target_ms: int) -> Iterator[Line]:
    """Of three gateways, g1 has all the clients. One of them dies with each primary."""
    moments = random.Random(bench.seed)
    pauses = []
    with bench.lab(diod, gateways=3) as (lab, server):
        lab.route("g1", standby="g2")
        with bench.load(lab, server, threads=4) as load:
            for _ in range(bench.crashes):
                time.sleep(moments.uniform(2, 3))
                pauses.append(pause_caused_by(load, lambda: lab.crash("primary", gateway)))
                print(f"crash {pauses[-1]:.0f} ms", file=sys.stderr)
                rejoin(lab)
            load.finish().check()
    yield pause_line(f"Pause when the primary dies with {which}, mean group", pauses, target_ms)


def crash_standby(bench: Bench) -> Iterator[Line]:
    return crashes_with(bench, "g3", "a standby gateway", 150)


def crash_active(bench: Bench) -> Iterator[Line]:
    return crashes_with(bench, "g1", "the active gateway", 250)


def plot(bench: Bench) -> Iterator[Line]:
    file = bench.out / "pauses.png"
    with bench.lab(diod) as (lab, server), bench.load(lab, server) as load:
        primary = lab.primary()
        time.sleep(2)
        crash_time = time.time()
        lab.crash(primary)
        time.sleep(2)
        result = load.finish().check()
    plot_pauses(result, crash_time, "3,125 diod connections through a crash", file)
    yield Line("Every connection's pause through one crash", f"drawn in {file.name}")


def hand_over(bench: Bench) -> Iterator[Line]:
    pauses = []
    with bench.lab(diod) as (lab, server), bench.load(lab, server) as load:
        for _ in range(bench.crashes):
            lab.wait_ready()
            time.sleep(0.5)
            pauses.append(pause_caused_by(
                load, lambda: lab.understudy("switchover", "--group", "group1")))
        load.finish().check()
    yield pause_line("Pause at a planned hand-over, mean group", pauses, 20)


def rolling_upgrade(bench: Bench, routes_follow: bool = False) -> Iterator[Line]:
    """All five nodes go to the next release and back, again and again. The lab's router notices
    only a gateway's exit. With `routes_follow` it acts like one that checks their health."""
    programs, gateways = (next_release(), bench.program), ["g1", "g2"]
    names, order = ["a", "b", "c", *gateways], random.Random(bench.seed)
    at_replica: list[float] = []
    at_gateway: list[float] = []

    def take_turn(name: str, program: Path) -> None:
        if routes_follow:
            lab.route(*(each for each in gateways if each != name))
        roll(lab, program, name)
        lab.route(*gateways)

    with bench.lab(diod, gateways=2) as (lab, server), bench.load(lab, server) as load:
        for turn in range(max(1, bench.crashes // len(names))):
            for name in order.sample(names, len(names)):
                pause = pause_caused_by(load, lambda: take_turn(name, programs[turn % 2]))
                (at_gateway if name in gateways else at_replica).append(pause)
                print(f"{name}: {pause:.0f} ms", file=sys.stderr)
        load.finish().check()
    yield pause_line(bench.titled("Pause at a replica's turn in an upgrade, mean group"),
                     at_replica, 50)
    when = "before" if routes_follow else "only after"
    yield pause_line(f"… and at a gateway's, whose route goes {when} it exits", at_gateway, 300)


def rolling_upgrade_rerouted(bench: Bench) -> Iterator[Line]:
    return rolling_upgrade(bench, routes_follow=True)


def unprovoked_mean(bench: Bench) -> Iterator[Line]:
    return unprovoked(bench, "mean", threads=1)


def unprovoked(bench: Bench, preset: str = "hot", threads: int = 4) -> Iterator[Line]:
    with (bench.lab(diod) as (lab, server),
          bench.load(lab, server, preset=preset, threads=threads) as load):
        end = time.monotonic() + bench.soak_minutes * 60
        epochs = {lab.group()["epoch"]}
        while time.monotonic() < end:
            time.sleep(1)
            epochs.add(lab.group()["epoch"])
        result = load.finish()
        yield Line(f"Unprovoked failovers in {bench.soak_minutes:g} minutes, {preset} group",
                   f"{len(epochs) - 1}; " + "{requests_per_second:,.0f} requests/s, p50 "
                   "{p50_ms:.1f} ms, p99 {p99_ms:.0f}, worst pause {worst_pause_ms:.0f}"
                   .format_map(result), "0", len(epochs) == 1)
        if len(epochs) > 1:
            print(lab.understudy("history").stdout, file=sys.stderr)
        result.check()


def freeze(lab: Lab, backup: str) -> None:
    lab.pause(backup)


def make_late(lab: Lab, backup: str) -> None:
    lab.shape(to=backup, delay_ms=250)


def slow_down_disk(lab: Lab, backup: str) -> None:
    lab.stop(backup)
    lab.start(backup, env=[f"LD_PRELOAD={BUILD / 'libslow_disk.so'}", "SLOW_DISK_MS=50"])
    lab.wait_ready()


def with_backups(bench: Bench, afflict: Callable[[Lab, str], None], count: int) -> Result:
    with bench.lab(diod) as (lab, server):
        def afflict_backups() -> None:
            for backup in lab.backups()[:count]:
                afflict(lab, backup)

        return bench.steady(lab, server, once_connected=afflict_backups)


def one_bad_backup(bench: Bench) -> Iterator[Line]:
    sound = with_backups(bench, freeze, count=0)
    for what, afflict in (("frozen", freeze), ("250 ms late", make_late),
                          ("on a disk that takes 50 ms", slow_down_disk)):
        result = with_backups(bench, afflict, count=1)
        latency = result["p99_ms"] / sound["p99_ms"]
        throughput = result["requests_per_second"] / sound["requests_per_second"]
        yield Line(f"One backup {what}, mean group",
                   f"p99 {result['p99_ms']:.2f} ms against {sound['p99_ms']:.2f}; "
                   f"throughput {throughput:.0%}",
                   "both within 10%", latency <= 1.1 and throughput >= 0.9)


def late_backups(bench: Bench) -> Iterator[Line]:
    # The link between the backups too, or a failover would end the experiment.
    def delay_links(lab: Lab, backup: str) -> None:
        for peer in {"a", "b", "c"} - {backup}:
            lab.shape(source=peer, to=backup, delay_ms=50)
            lab.shape(source=backup, to=peer, delay_ms=50)

    sound = with_backups(bench, delay_links, count=0)
    result = with_backups(bench, delay_links, count=2)
    requests, upload = (result[rate] / sound[rate]
                        for rate in ("requests_per_second", "upload_mb_per_second"))
    yield Line("Both backups 100 ms late, mean group",
               f"{requests:.0%} of requests, {upload:.0%} of uploads, p50 {result['p50_ms']:.0f} "
               f"ms, {result['resets']} resets", "90%, no reset", min(requests, upload) >= 0.9)
