"""The rows of bench/table about a far copy, over a path of 1 Gbit/s and 80 ms."""

from __future__ import annotations

import json
import subprocess
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from .bulk_rows import timed, write_files
from .lab import Lab, Word, wait_for
from .measure import Bench, Line
from .ordinary_rows import limit_card
from .servers import Server, diod

FAR = "spare1"
PATH_MB = 125
ROUND_TRIP_MS = 80
FILE_MIB = 64


def move_far_away(lab: Lab) -> None:
    lab.shape(FAR, delay_ms=ROUND_TRIP_MS / 2)
    limit_card(lab, FAR, PATH_MB)


def mirror(lab: Lab, *words: Word) -> list[Word]:
    return [lab.program, "mirror", "--config", lab.config, "--state", lab.folder / "far", *words]


def round_times(lab: Lab) -> list[float]:
    listed = lab.run(*mirror(lab, "--list", "--json"), on="router", check=False).stdout
    return [each["time"] for each in json.loads(listed)["rounds"]] if listed else []


def first_copy(bench: Bench) -> Iterator[Line]:
    count = max(1, round(64 * bench.scale))

    def with_files(data: Path) -> Server:
        data.mkdir(exist_ok=True)
        write_files(data / "large", count, FILE_MIB << 20)
        return diod(data)

    with replace(bench, in_memory=True).lab(with_files, spares=1) as (lab, server):
        move_far_away(lab)
        took = timed(lambda: lab.run(*mirror(lab, "--once"), on=FAR, timeout=3600))
        share = count * (FILE_MIB << 20) / took / (PATH_MB * 1e6)
        yield Line(f"A first round of {count * FILE_MIB} MiB, from the command's start",
                   f"{took:.1f} s, {share:.0%} of the path", "90%", share >= 0.9)

        lab.wipe(*"abc")

        def promote() -> None:
            lab.understudy("promote", "--state", lab.folder / "far", "--accept-data-loss")
            home = lab.machine("a").state_folder
            subprocess.run(["rm", "-rf", home], check=True)
            (lab.folder / "far").rename(home)
            lab.start(*"abc")
            wait_for(lambda: lab.run("diodls", "-s", lab.address, "-a", server.data,
                                     check=False).returncode == 0, "a listing", 600)

        took = timed(promote)
        yield Line("From `promote` until a client is served", f"{took:.1f} s", "30 s", took <= 30)


def under_load(bench: Bench) -> Iterator[Line]:
    with bench.lab(diod, spares=1) as (lab, server):
        move_far_away(lab)
        long = replace(bench, seconds=bench.long_seconds / 2)
        alone = long.steady(lab, server)
        lab.run(*mirror(lab, "--once"), on=FAR, timeout=3600)
        running = lab.spawn(*mirror(lab), on=FAR, stdout=subprocess.DEVNULL)
        ages: list[float] = []
        with bench.load(lab, server) as load:
            for _ in range(round(long.seconds)):
                time.sleep(1)
                ages.append(time.time() - round_times(lab)[-1])
            beside = load.finish().check()
        running.kill()
        yield Line("The far copy's greatest age at the mean load", f"{max(ages):.0f} s", "90 s",
                   max(ages) < 90)
        before, after = (result["p99_ms"] for result in (alone, beside))
        yield Line("Clients' p99 without a mirror; beside one", f"{before:.2f}; {after:.2f} ms",
                   "+10%", after < 1.1 * before)
