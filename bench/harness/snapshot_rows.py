"""The rows of bench/table about previous versions."""

from __future__ import annotations

import json
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from .bulk_rows import timed
from .lab import Lab, wait_for
from .load import plant
from .measure import Bench, Line
from .scenario import pause_caused_by
from .servers import Server, diod

SNAPSHOTS = 100
CHANGE_MIB = 4


def used_mib(lab: Lab) -> float:
    status = json.loads(lab.understudy("status", "--json", check=False).stdout)
    return float(status["groups"][0]["volume"]["used"] / 2 ** 20)


def is_tidy(lab: Lab) -> bool:
    return bool(json.loads(lab.understudy("snapshot list", "--json").stdout)["bytes"] == 0)


def snapshots(bench: Bench) -> Iterator[Line]:
    files = round(1_000_000 * bench.scale)

    def with_files(data: Path) -> Server:
        plant(data, "walk", archive_files=files)
        return diod(data)

    with replace(bench, in_memory=True).lab(with_files, timeout=3600) as (lab, server):
        names: list[str] = []

        def take() -> None:
            names.append(lab.understudy("snapshot take").stdout.strip())

        def drop() -> None:
            lab.understudy("snapshot drop", names.pop(len(names) // 2))

        def overwrite() -> None:
            lab.understudy("exec", "--", "dd", "if=/dev/urandom", f"of={server.data}/changing",
                           "bs=1M", f"count={CHANGE_MIB}", "conv=notrunc", input="")

        overwrite()
        before = used_mib(lab)
        for _ in range(SNAPSHOTS):
            take()
            overwrite()
        ratio = (used_mib(lab) - before) / (SNAPSHOTS * CHANGE_MIB)
        yield Line(f"Space of {SNAPSHOTS} snapshots of {files:,} files, over what changed",
                   f"{ratio:.3f}", "1.1", ratio <= 1.1)
        while names:
            drop()

        pauses = []
        with bench.load(lab, server) as load:
            for step in lambda: is_tidy(lab), take, drop:
                def repeat() -> None:
                    for _ in range(SNAPSHOTS):
                        step()
                        time.sleep(bench.seconds / SNAPSHOTS)

                pauses.append(pause_caused_by(load, repeat))
            wait_for(lambda: is_tidy(lab), "their blocks to be freed", 600)
            load.finish().check()
    yield Line("Mean load, worst pause: with none; while they are taken; while they are dropped",
               "{:.0f}; {:.0f}; {:.0f} ms".format(*pauses), "20 ms more",
               max(pauses) <= pauses[0] + 20)


def clones(bench: Bench) -> Iterator[Line]:
    steps = {"Writing 1 GiB": "head -c 1G /dev/urandom > large",
             "Reading it": "cat large > /dev/null",
             "Cloning it": "cp large clone",
             "Reading the clone": "cat clone > /dev/null",
             "Overwriting the clone": "dd if=/dev/zero of=clone bs=1M count=1K conv=notrunc",
             "Making 20,000 files of 8 KiB":
                 "mkdir tree; head -c 160000K large | split -a 4 -b 8K - tree/",
             "Cloning them": "cp -a tree copy",
             "Removing all": "rm -r large clone tree copy"}
    with replace(bench, in_memory=True).lab(diod) as (lab, server), \
            bench.load(lab, server) as load:
        for what, script in steps.items():
            start = time.time()
            seconds = timed(lambda: lab.understudy(
                "exec", "--", "sh", "-ec", f"cd {server.data}; {script}", input="", timeout=600))
            load.wait_until_flowing()
            yield Line(f"{what}, and the others' worst pause",
                       f"{seconds:.1f} s; {load.worst_pause_since(start):.0f} ms")
        load.finish().check()
