"""The rows of bench/table about shares that are larger than memory, on disks with 1 ms reads."""

from __future__ import annotations

import re
import statistics
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import TypeVar

from .lab import Lab
from .load import Load, Result, plant
from .measure import Bench, Line
from .pause_rows import pause_line, rejoin
from .scenario import pause_caused_by
from .servers import Server, diod
from .slow_disk import ColdLab

CACHE = 200 << 20  # A tenth of the archive.
LARGE_FILE_MB = (256 << 20) / 1e6

Value = TypeVar("Value")


@contextmanager
def cold_lab(bench: Bench, preset: str, bare: bool,
             **options: int) -> Iterator[tuple[Lab, Server, ColdLab]]:
    def with_archive(data: Path) -> Server:
        plant(data, preset, **options)
        return diod(data)

    with replace(bench, in_memory=True).lab(with_archive, bare, timeout=600) as (lab, server):
        yield lab, server, ColdLab(lab, server)


def with_bare(bench: Bench, measure: Callable[[bool], Value]) -> tuple[Value | None, Value]:
    return measure(True) if bench.with_bare else None, measure(False)


def checked(load: Load) -> Result:
    return load.finish().check(max_pause_ms=float("inf"))


def random_reads(bench: Bench) -> Iterator[Line]:
    def measure(bare: bool) -> tuple[float, float]:
        with cold_lab(bench, "probe", bare) as (lab, server, cold), \
                bench.load(lab, server) as others, cold.caches_limited(CACHE):
            cold.slow_down()
            start = time.time() + bench.warm_up
            rate = bench.steady(lab, server, preset="probe")["requests_per_second"]
            p50 = statistics.median(row["p50_ms"] for row in others.rows if row["time"] > start)
            checked(others)
            return rate, p50

    bare, (rate, p50) = with_bare(bench, measure)
    yield Line("64 random readers of cold files, beside the mean load",
               f"{rate:,.0f} reads/s" + (f"; bare {bare[0]:,.0f}" if bare else ""),
               "0.8× bare", rate >= 0.8 * bare[0] if bare else None)
    yield Line("… and the others' p50", f"{p50:.1f} ms" + (f"; bare {bare[1]:.1f}" if bare else ""),
               "bare + 2 ms", p50 <= bare[1] + 2 if bare else None)


def cold_share(bench: Bench) -> Iterator[Line]:
    def measure(bare: bool) -> str:
        with cold_lab(bench, "cold", bare) as (lab, server, cold), cold.caches_limited(CACHE):
            cold.slow_down()
            return "{requests_per_second:,.0f} requests/s, p50 {p50_ms:.2f} ms, p99 {p99_ms:.1f}" \
                .format_map(bench.steady(lab, server, preset="cold"))

    bare, ours = with_bare(bench, measure)
    yield Line("Latency, cold share", ours + (f"; bare {bare}" if bare else ""))


def overwrite_in_pieces(bench: Bench, lab: Lab, server: Server) -> None:
    with replace(bench, warm_up=0).load(lab, server, preset="patch", patience=300) as load:
        checked(load)


def rewritten(bench: Bench) -> Iterator[Line]:
    def measure(bare: bool) -> tuple[float, float]:
        with cold_lab(bench, "patch", bare) as (lab, server, cold):
            overwrite_in_pieces(bench, lab, server)
            with bench.load(lab, server) as others:
                cold.drop_caches()
                time.sleep(2)  # For the others' own files to come back.
                cold.slow_down()
                start = time.time()
                disk = next(iter(cold.disks.values()))
                before = disk.reads(), disk.bytes_read()
                import os, subprocess
                if os.environ.get("PERF"):
                    subprocess.Popen(os.environ["PERF"], shell=True); time.sleep(.6)
                with Load(lab, server, preset="stream", warm_up=0, interval=0.1, threads=4) as load:
                    load.wait_until_idle()
                    seconds = checked(load)["busy_seconds"]
                print("START", start, "reads", disk.reads() - before[0], "MB", (disk.bytes_read() - before[1]) >> 20)
                others.wait_until_flowing()
                pause = others.worst_pause_since(start)
                checked(others)
                return LARGE_FILE_MB / seconds, pause

    bare, (rate, pause) = with_bare(bench, measure)
    yield Line("16 downloads of a cold file that was overwritten in 4 KiB pieces",
               f"{rate:,.0f} MB/s" + (f"; bare {bare[0]:,.0f}" if bare else ""), "600 MB/s",
               rate >= 600)
    yield Line("… and the others' worst pause", f"{pause:.0f} ms", "100 ms", pause <= 100)


def walk(bench: Bench) -> Iterator[Line]:
    files = round(1_000_000 * bench.scale)

    def measure(bare: bool) -> list[tuple[float, int]]:
        """The seconds, and one disk's reads, of a cold walk and of the next."""
        walks = []
        with cold_lab(bench, "walk", bare, archive_files=files) as (lab, server, cold):
            cold.slow_down()
            disk = next(iter(cold.disks.values()))
            for _ in range(2):
                reads = disk.reads()
                with Load(lab, server, preset="walk", archive_files=files, warm_up=0,
                          threads=4) as load:
                    load.wait_until_idle()
                    walks.append((checked(load)["busy_seconds"], disk.reads() - reads))
        return walks

    def result(index: int) -> str:
        return "; bare ".join("{:.1f} s, {:,} reads".format(*walks[index])
                              for walks in (ours, bare) if walks)

    bare, ours = with_bare(bench, measure)
    yield Line(f"Walking a cold tree of {files:,} files from 64 clients", result(0), "bare's time",
               ours[0] <= bare[0] if bare else None)
    yield Line("… and again, warm", result(1))


def crash(bench: Bench) -> Iterator[Line]:
    pauses = []
    with cold_lab(bench, "cold", False) as (lab, server, cold), cold.caches_limited(CACHE):
        cold.slow_down()
        with bench.load(lab, server, preset="cold", threads=4) as load:
            for _ in range(bench.crashes):
                time.sleep(1.5)
                pauses.append(pause_caused_by(load, lab.crash))
                rejoin(lab)
            load.finish().check()
    yield pause_line("Pause at a silent crash, cold share", pauses, 100)


def rebuild(bench: Bench) -> Iterator[Line]:
    with cold_lab(bench, "patch", False) as (lab, server, cold):
        overwrite_in_pieces(bench, lab, server)
        for name in cold.disks:  # Or the file would be copied as it was imported.
            lab.understudy("export", "--image", "--from", name, lab.folder / f"image-{name}")
        with bench.load(lab, server) as load:
            lost = lab.backups()[0]
            cold.wipe(lost)
            cold.drop_caches()
            time.sleep(2)
            cold.slow_down()
            pause = pause_caused_by(load, lambda: rejoin(lab))
            checked(load)
        size, ms = re.findall(r"copied the .*?: (\d+) .* (\d+) ms",
                              lab.machine(lost).log.read_text())[-1]
    rate = int(size) / int(ms) / 1000
    yield Line("Rebuild from cold files that were overwritten in pieces",
               f"{rate:,.0f} MB/s; worst pause {pause:.0f} ms", "200 MB/s; 100 ms",
               rate >= 200 and pause <= 100)
