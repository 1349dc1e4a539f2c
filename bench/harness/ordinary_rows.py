"""The rows of bench/table about the hot load on disks and network cards with little to spare."""

from __future__ import annotations

import itertools
import random
import statistics
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass

from .lab import Json, Lab, LabError
from .load import Load
from .measure import Bench, Line, threads_shown
from .rejoin_rows import watch_rejoin
from .servers import diod
from .slow_disk import ColdLab
from .stages import stages_shown

CONNECTIONS, INPUT_MB, OUTPUT_MB = 9400, 156, 250
PRIMARY_SENDS_MB = 2 * INPUT_MB + OUTPUT_MB
DISK_GIGABYTES = 40  # Its quarter is a log of a minute.
REPLICAS = ("a", "b", "c")


@dataclass(frozen=True)
class Hardware:
    """Each replica's. Zero is no limit."""

    disk: float = 0  # Times the input.
    card: float = 0  # Times what the primary sends.
    round_trip_ms: float = 0
    slice_ms: float = 0  # The disk has a budget of bytes for each.

    def __str__(self) -> str:
        parts = [f"disks of {self.disk:g} times the input" * bool(self.disk),
                 f"in slices of {self.slice_ms:g} ms" * bool(self.slice_ms),
                 f"cards of {self.card:g} times the primary's need" * bool(self.card),
                 f"{self.round_trip_ms:g} ms apart" * bool(self.round_trip_ms)]
        return ", ".join(filter(None, parts)) or "hardware to spare"


@dataclass(frozen=True)
class Rig:
    lab: Lab
    load: Load
    disks: ColdLab | None
    card_mb: float
    earlier_takeovers: int

    def elections(self) -> int:
        return count_takeovers(self.lab) - self.earlier_takeovers

    def restart(self, name: str) -> None:
        self.lab.start(name)
        limit_card(self.lab, name, self.card_mb)  # A crash took the old one along.

    def rows_since(self, start: float) -> list[Json]:
        return [row for row in self.load.rows if row["time"] > start]


def count_takeovers(lab: Lab) -> int:
    return sum((lab.folder / f"{name}.log").read_text().count("serving as the primary")
               for name in REPLICAS)


def limit_card(lab: Lab, name: str, mb_per_second: float) -> None:
    for machine, device in ((name, "eth0"), ("router", f"to-{name}")) if mb_per_second else ():
        lab.run("tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate",
                f"{mb_per_second * 8:.0f}mbit", "burst", "256k", "latency", "20ms", on=machine)


def set_apart(lab: Lab, round_trip_ms: float) -> None:
    """Each length of delay has a thread, and one could not carry it all."""
    for number, (source, to) in enumerate(itertools.permutations([*REPLICAS, "g1"], 2)):
        lab.shape(source=source, to=to, delay_ms=round_trip_ms / 2 + number / 1000)


@contextmanager
def hot_load_on(bench: Bench, hardware: Hardware) -> Iterator[Rig]:
    card_mb = hardware.card * PRIMARY_SENDS_MB * bench.scale
    with bench.lab(diod) as (lab, server):
        disks = None
        if hardware.disk:
            disks = ColdLab(lab, server, max(4, round(DISK_GIGABYTES * bench.scale)))
            for disk in disks.disks.values():
                disk.set_bandwidth(hardware.disk * INPUT_MB * bench.scale)
                disk.set_slices(hardware.slice_ms)
        for name in REPLICAS:
            limit_card(lab, name, card_mb)
        if hardware.round_trip_ms:
            set_apart(lab, hardware.round_trip_ms)
        takeovers = count_takeovers(lab)
        with bench.load(lab, server, preset="hot", connections=round(CONNECTIONS * bench.scale),
                        threads=max(1, round(4 * bench.scale)), patience=60) as load:
            try:
                yield Rig(lab, load, disks, card_mb, takeovers)
            finally:
                if bench.show_stages:
                    show_timeline(load.rows)
                    print(lab.logs(lines=12), file=sys.stderr)


def show_timeline(rows: list[Json]) -> None:
    seconds = itertools.groupby(rows, lambda row: int(row["time"] - rows[0]["time"]))
    for second, group in seconds:
        part = list(group)
        print("{:3} s: {:4.0f} MB/s in, {:4.0f} out, p50 {:5.1f} ms; worst {:5.0f}, small {:5.0f}, "
              "an upload's silence {:5.0f}".format(
                  second, *(mean(part, key) for key in (
                      "upload_mb_per_second", "download_mb_per_second", "p50_ms")),
                  *(worst(part, key) for key in (
                      "unprobed_pause_ms", "small_pause_ms", "upload_silence_ms"))),
              file=sys.stderr)


def worst(rows: list[Json], key: str = "unprobed_pause_ms") -> float:
    return float(max(row[key] for row in rows))


def mean(rows: list[Json], key: str) -> float:
    return float(statistics.mean(row[key] for row in rows))


def carried(rows: list[Json]) -> str:
    return (f"{mean(rows, 'upload_mb_per_second'):.0f} MB/s in and "
            f"{mean(rows, 'download_mb_per_second'):.0f} out, p50 {mean(rows, 'p50_ms'):.1f} ms")


def title(bench: Bench, hardware: Hardware) -> str:
    share = "The" if bench.scale == 1 else f"{bench.scale:g} of the"
    return f"{share} hot load on {hardware}"


def crashes_and_rejoins(bench: Bench, hardware: Hardware, target_ms: int,
                        ready_seconds: float = 20) -> Iterator[Line]:
    moments = random.Random(bench.seed)
    pauses: dict[str, list[float]] = {"with no fault": [], "at a crash": [], "in a rejoin": []}
    rejoins: list[float] = []
    patience = max(bench.long_seconds, 2 * ready_seconds)
    with hot_load_on(bench, hardware) as rig:
        @contextmanager
        def phase(name: str) -> Iterator[None]:
            began = time.time()
            yield
            rig.load.wait_until_flowing(60)
            pauses[name].append(worst(rig.rows_since(began)))
            print(f"{began - rig.load.rows[0]['time']:.1f} s: {pauses[name][-1]:.0f} ms {name}",
                  file=sys.stderr)

        start = time.time()
        while len(rejoins) < bench.crashes and time.time() < start + bench.long_seconds:
            with phase("with no fault"):
                time.sleep(moments.uniform(3, 6))
            with phase("at a crash"):
                [crashed] = rig.lab.crash()
                time.sleep(2)
            with phase("in a rejoin"):
                restarted = time.time()
                rig.restart(crashed)
                print(watch_rejoin(rig.lab, crashed, restarted, patience), file=sys.stderr)
                with suppress(LabError):  # The row then misses its target.
                    rig.lab.wait_ready(timeout=max(1, round(restarted + patience - time.time())))
                rejoins.append(time.time() - restarted)
        rows, epochs = rig.rows_since(start), rig.elections()
        rig.load.finish().check(max_pause_ms=float("inf"))
    yield Line(f"{title(bench, hardware)}, with {len(rejoins)} crashes",
               f"worst pause {worst(rows):.0f} ms: "
               + ", ".join(f"{max(each):.0f} {name}" for name, each in pauses.items())
               + f"; ready after {min(rejoins):.1f} to {max(rejoins):.1f} s"
               + ", or never" * (max(rejoins) >= patience) + f"; {epochs} elections; "
               + carried(rows), f"{target_ms} ms; {ready_seconds:g} s",
               worst(rows) <= target_ms and max(rejoins) <= ready_seconds)


def flood(bench: Bench, hardware: Hardware) -> Iterator[Line]:
    """The warm-up counts too, since a flood's first seconds are its hardest."""
    with hot_load_on(bench, hardware) as rig:
        with ExitStack() as shown:
            if bench.show_stages:
                shown.enter_context(stages_shown(rig.lab))
            if bench.show_threads:
                shown.enter_context(threads_shown(rig.lab, rig.load))
            time.sleep(bench.seconds)
        rows = [row for row in rig.load.rows if row["phase"] != "connecting"]
        hand_overs = rig.elections()
        rig.load.finish().check(max_pause_ms=float("inf"))
    settled = [row for row in rows if row["phase"] == "measuring"]
    small, silence = worst(rows, "small_pause_ms"), worst(rows, "upload_silence_ms")
    yield Line(title(bench, hardware),
               f"small requests waited {small:.0f} ms at worst, and an upload stood for "
               f"{silence:.0f}; after the warm-up {worst(settled, 'small_pause_ms'):.0f} and "
               f"{worst(settled, 'upload_silence_ms'):.0f}; {hand_overs} hand-overs; "
               + carried(settled), "150; 500 ms; none",
               small <= 150 and silence <= 500 and hand_overs == 0)


def with_slack(bench: Bench) -> Iterator[Line]:
    return crashes_and_rejoins(bench, Hardware(), 60)


def on_ordinary_disks(bench: Bench) -> Iterator[Line]:
    return crashes_and_rejoins(bench, Hardware(disk=2.2), 150)


def on_throttled_disks(bench: Bench) -> Iterator[Line]:
    return crashes_and_rejoins(bench, Hardware(disk=2.2, round_trip_ms=2, slice_ms=100), 400, 30)


def on_ordinary_cards(bench: Bench) -> Iterator[Line]:
    return crashes_and_rejoins(bench, Hardware(card=1.3), 150)


def on_ordinary_hardware(bench: Bench) -> Iterator[Line]:
    return crashes_and_rejoins(bench, Hardware(disk=2.2, card=1.3, round_trip_ms=2), 150)


def with_a_tenth_to_spare(bench: Bench) -> Iterator[Line]:
    return crashes_and_rejoins(bench, Hardware(disk=1.6, card=1.1), 300, ready_seconds=120)


def flooded_disks(bench: Bench) -> Iterator[Line]:
    return flood(bench, Hardware(disk=1.1))


def flooded_cards(bench: Bench) -> Iterator[Line]:
    return flood(bench, Hardware(card=0.5))
