"""The rows of bench/table about what protection costs while nothing fails."""

from __future__ import annotations

import mmap
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from .disk_limits import WRITERS, write_together
from .lab import Lab, wait_for
from .load import Result
from .measure import Bench, Line, cores_used, cpu_line
from .servers import Server, diod, redis
from .usage import memory_bytes

# Keeps nothing for a connection but its descriptor, so that all growth in memory is ours.
HOARDING_SERVER = """
import socket
listener = socket.create_server(("", 7000), backlog=1000)
while True:
    connection = listener.accept()[0]
    connection.sendall(connection.recv(100))
    connection.detach()
"""

IDLE_CLIENTS = """
import socket, sys
for _ in range(int(sys.argv[1])):
    connection = socket.create_connection(("server", 7000))
    connection.sendall(b"hello")
    assert connection.recv(100) == b"hello"
    connection.detach()
print("connected", flush=True)
sys.stdin.read()
"""

# In milliseconds, by how soon a closed port refuses.
ROUND_TRIP = """
import socket, statistics, sys, timeit
dial = lambda: socket.socket().connect_ex((sys.argv[1], 1))
print(1000 * statistics.median(timeit.repeat(dial, number=1, repeat=100)))
"""


def latency(bench: Bench, preset: str, allowance_ms: int) -> Iterator[Line]:
    bare, ours = bench.compare(diod, preset=preset, threads=4)
    load = bench.titled(f"{preset} load")
    figures = "{p99_ms:.2f} ms (p50 {p50_ms:.2f}, p99.9 {p999_ms:.1f})".format_map(ours)
    if bare:
        carried = ours["requests_per_second"] / bare["requests_per_second"]
        yield Line(f"p99 at the {load}", figures
                   + "; bare {p99_ms:.2f} ms ({p50_ms:.2f}, {p999_ms:.1f})".format_map(bare)
                   + f"; {carried:.0%} of bare's requests", f"bare + {allowance_ms} ms",
                   ours["p99_ms"] <= bare["p99_ms"] + allowance_ms and carried > 0.95)
    else:
        yield Line(f"p99 at the {load}", f"{figures}; {ours['requests_per_second']:,.0f}/s")
    yield cpu_line(load, bare, ours)
    if preset == "mean":
        yield Line(bench.titled("Mean load"), describe_latency(ours), "1.1; 2.5; 3",
                   ours["p50_ms"] <= 1.1 and ours["p99_ms"] <= 2.5
                   and sum(ours["cores"].values()) <= 3)


def latency_mean(bench: Bench) -> Iterator[Line]:
    return latency(bench, "mean", 2)


def latency_hot(bench: Bench) -> Iterator[Line]:
    return latency(bench, "hot", 5)


def describe_latency(result: Result) -> str:
    return ("p50 {p50_ms:.2f} ms, p99 {p99_ms:.2f}".format_map(result)
            + f", {sum(result['cores'].values()):.2f} cores")


def latency_polling(bench: Bench) -> Iterator[Line]:
    with bench.lab(diod, set=["poll = true"]) as (lab, server):
        mean = bench.steady(lab, server, threads=4)
        lone = bench.steady(lab, server, preset="requests", connections=1)
    yield Line(bench.titled("Mean load with `poll`"), describe_latency(mean), "0.8; 1.5",
               mean["p50_ms"] <= 0.8 and mean["p99_ms"] <= 1.5)
    yield Line(bench.titled("One lone connection with `poll`"), describe_latency(lone))


def latency_across_zones(bench: Bench) -> Iterator[Line]:
    def measure() -> tuple[Result, float]:
        """The lab's delay is a little longer than it is asked to be."""
        backup = lab.machine(lab.backups()[0]).address
        round_trip = lab.run(sys.executable, "-c", ROUND_TRIP, backup, on=lab.primary()).stdout
        return bench.steady(lab, server, threads=4), float(round_trip)

    with bench.lab(diod) as (lab, server):
        near, short = measure()
        lab.shape(*lab.backups(), delay_ms=1)
        far, long = measure()
    trips = (far["p50_ms"] - near["p50_ms"]) / (long - short)
    yield Line(bench.titled("Mean load with both backups 2 ms away"),
               f"{trips:.2f} round trips of {long - short:.2f} ms more: {describe_latency(far)}; "
               f"nearby {describe_latency(near)}", "1", round(trips, 1) <= 1)


def redis_rate(bench: Bench, *settings: str, bare: bool) -> Result:
    return bench.measure(lambda data: redis(data, *settings), bare, preset="requests", threads=8)


def describe_rate(result: Result) -> str:
    return "{requests_per_second:,.0f}/s, p99 {p99_ms:.0f} ms".format_map(result)


def redis_peak(bench: Bench) -> Iterator[Line]:
    measure = "Redis, 3,000 connections, unpipelined SET and GET"
    ours = redis_rate(bench, bare=False)
    if not bench.with_bare:
        yield Line(measure, describe_rate(ours), "440,000", ours["requests_per_second"] >= 440_000)
        yield cpu_line("Redis at its peak", None, ours)
        return
    plain = redis_rate(bench, bare=True)
    threaded = redis_rate(bench, "--io-threads", "8", "--io-threads-do-reads", "yes", bare=True)
    best = max(plain, threaded, key=lambda result: float(result["requests_per_second"]))
    ratio = ours["requests_per_second"] / best["requests_per_second"]
    yield Line(measure,
               f"{ratio:.2f}×: {describe_rate(ours)}; bare with 8 I/O threads "
               f"{describe_rate(threaded)}; bare with one {describe_rate(plain)}",
               "2× bare at its best", ratio >= 2)
    yield cpu_line("Redis at its peak", best, ours)


def online_replicas(lab: Lab) -> int:
    return int(lab.run("redis-cli", "-h", "server", "info").stdout.count("=online"))


def redis_own_replication(bench: Bench) -> Iterator[Line]:
    durable = ("--appendonly", "yes", "--appendfsync", "always")
    with bench.lab(lambda data: redis(data, *durable), bare=True) as (lab, server):
        for port in ("6380", "6381"):
            (server.data / port).mkdir()
            replica = redis(server.data / port, *durable, "--port", port,
                            "--replicaof", lab.address, "6379")
            lab.spawn(*replica.command, on="client", stdout=subprocess.DEVNULL)
        wait_for(lambda: online_replicas(lab) == 2, "Redis's replicas")
        result = bench.steady(lab, server, preset="requests", threads=8, wait_replicas=1)
    # Each SET and GET come with one WAIT.
    result["requests_per_second"] *= 2 / 3
    yield Line("The same with Redis's two replicas, `WAIT 1` and `appendfsync always`",
               describe_rate(result))


def bulk(bench: Bench, preset: str, target: float | None) -> Iterator[Line]:
    bare, ours = bench.compare(diod, preset=preset, threads=4)
    peak, rate = bench.titled(f"peak {preset}"), f"{preset}_mb_per_second"
    figures = f"{ours[rate]:.0f} MB/s (p50 {ours['p50_ms']:.1f} ms, p99 {ours['p99_ms']:.0f})"
    if bare:
        ratio = ours[rate] / bare[rate]
        yield Line(f"diod's {peak}, bare = 1",
                   f"{ratio:.2f}: {figures}; bare {bare[rate]:.0f} MB/s",
                   str(target or ""), ratio >= target if target else None)
    else:
        yield Line(f"diod's {peak}", figures)
    yield cpu_line(peak, bare, ours)
    seconds_per_gb = sum(ours["cores"].values()) / ours[rate] * 1000
    if preset == "download":
        yield Line(f"Rate of the {peak}", f"{ours[rate]:.0f} MB/s", "3,000", ours[rate] >= 3000)
    elif bench.in_memory:
        yield Line(f"Rate and cost of the {peak}",
                   f"{ours[rate]:.0f} MB/s; {seconds_per_gb:.1f} s/GB", "1,500; 7",
                   ours[rate] >= 1500 and seconds_per_gb <= 7)


def upload(bench: Bench) -> Iterator[Line]:
    return bulk(bench, "upload", 0.5)


def long_upload(bench: Bench) -> Iterator[Line]:
    """The replicas share one disk, and each writes a byte twice: to its log, and to its files."""
    with bench.lab(diod) as (lab, server):
        disk = lab.folder.parents[1]
        result = replace(bench, seconds=bench.long_seconds).steady(lab, server, preset="upload",
                                                                   threads=4)
    flat_out = write_together(disk, bench.long_seconds / 5, 2**20, float("inf")).mb_per_second
    rate = result["upload_mb_per_second"]
    share = rate / (flat_out / WRITERS / 2)
    yield Line(f"diod's peak upload for {bench.long_seconds:g} s",
               f"{rate:.0f} MB/s: {share:.0%} of what a disk of {flat_out:.0f} allows", "85%",
               share >= 0.85)


def download(bench: Bench) -> Iterator[Line]:
    return bulk(bench, "download", None)


def open_idle_connections(lab: Lab, count: int) -> None:
    processes = 30
    clients = [lab.spawn(sys.executable, "-c", IDLE_CLIENTS, count // processes, text=True,
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE) for _ in range(processes)]
    for client in clients:
        assert client.stdout and client.stdout.readline() == "connected\n", "a client failed"
    time.sleep(2)


def idle_memory(bench: Bench) -> Iterator[Line]:
    def hoarder(data: Path) -> Server:
        return Server([sys.executable, "-c", HOARDING_SERVER], 7000, "", data)

    def memory(lab: Lab) -> dict[str, int]:
        # Until freed memory has gone back to the host, connections may reuse it for nothing.
        time.sleep(65)
        return {node.name: memory_bytes(node.processes()) for node in lab.nodes()}

    count = 30_000
    with bench.lab(hoarder) as (lab, _):
        before = memory(lab)
        open_idle_connections(lab, count)
        kib = {name: (size - before[name]) / count / 1024 for name, size in memory(lab).items()}
        primary, gateway = kib[lab.primary()], kib["g1"]
        backup = max(kib[name] for name in lab.backups())
    yield Line("Our memory per idle connection, at 30,000",
               f"{primary:.2f} KiB on the primary, {backup:.2f} on a backup, {gateway:.2f} on the "
               "gateway", "4 KiB", max(primary, backup) + gateway <= 4)


def durable_write_ms(folder: Path) -> float:
    block = mmap.mmap(-1, 4096)
    file = os.open(folder / "probe", os.O_WRONLY | os.O_CREAT | os.O_DSYNC | os.O_DIRECT)
    times = []
    for _ in range(500):
        start = time.perf_counter()
        os.pwrite(file, block, 0)
        times.append(time.perf_counter() - start)
    os.close(file)
    return statistics.median(times) * 1000


def lone_connection(bench: Bench) -> Iterator[Line]:
    bare, ours = (bench.measure(redis, bare, preset="requests", connections=1)
                  for bare in (True, False))
    with bench.lab(redis, bare=True) as (_, server):
        write = durable_write_ms(server.data)
    # To the gateway, to the primary and to a backup.
    floor = 3 * bare["p50_ms"] + write
    yield Line("Latency of one lone Redis connection",
               f"p50 {ours['p50_ms']:.2f} ms, p99 {ours['p99_ms']:.2f}; floor {floor:.2f} (three "
               f"bare round trips of {bare['p50_ms']:.2f}, and a durable write of {write:.2f})")


def idle_group(bench: Bench) -> Iterator[Line]:
    with bench.lab(diod) as (lab, _):
        time.sleep(8)  # Until it rests.
        cores = cores_used(lab, bench.seconds)
        yield Line("CPU of an idle group and its gateway",
                   f"{sum(cores.values()):.1%} of a core; the primary {cores[lab.primary()]:.1%}")
