"""The rows of bench/table about how long a rejoin takes, and whether `status` knows."""

from __future__ import annotations

import os
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .lab import Json, Lab
from .measure import Bench, Line
from .recovery import copies_made_by, replica
from .servers import Server, diod

GIGABYTES = 100


@dataclass
class Rejoin:
    """As `status` showed it. Times are seconds since the replica was started."""

    took: float = 0
    states: dict[str, float] = field(default_factory=dict)  # The time spent in each.
    promised: list[tuple[float, float]] = field(default_factory=list)  # When; and the end foretold.

    def errors(self) -> tuple[float, float]:
        """The range of the time foretold over the time taken, in the rejoin's middle half."""
        ratios = [(end - at) / (self.took - at) for at, end in self.promised
                  if self.took / 4 <= at <= self.took * 3 / 4]
        return min(ratios, default=0), max(ratios, default=0)

    def __str__(self) -> str:
        return (f"{self.took:.1f} s ("
                + ", ".join(f"{state} {seconds:.1f}" for state, seconds in self.states.items())
                + "); `status` gave {:.2f} to {:.2f} times what was left".format(*self.errors()))


def state_of_rejoin(status: Json) -> str:
    if "yet to match" in status.get("why", ""):
        return "being swept"
    progress = status.get("rejoin") or {}
    return str(progress.get("state", "other" if "lag_ms" in status else "starting"))


def watch_rejoin(lab: Lab, name: str, started: float, timeout: float) -> Rejoin:
    rejoin = Rejoin()
    while not (status := replica(lab, name)).get("ready") and rejoin.took < timeout:
        now = time.time() - started
        progress = status.get("rejoin") or {}
        state = state_of_rejoin(status)
        rejoin.states[state] = rejoin.states.get(state, 0) + now - rejoin.took
        rejoin.took = now
        if progress.get("seconds_left"):
            rejoin.promised.append((now, now + progress["seconds_left"]))
        time.sleep(0.2)
    rejoin.took = time.time() - started
    return rejoin


def rebuild_large(bench: Bench) -> Iterator[Line]:
    gigabytes = max(1, round(GIGABYTES * bench.scale))

    def filled_diod(data: Path) -> Server:
        data.mkdir()
        piece = os.urandom(10**7)
        for number in range(gigabytes):
            with open(data / f"stored{number}", "wb") as file:
                file.writelines([piece] * 100)
        return diod(data)

    with bench.lab(filled_diod) as (lab, server), bench.load(lab, server, preset="mean") as load:
        [lost] = lab.wipe("backup")
        time.sleep(2)
        before, started = len(copies_made_by(lab, lost)), time.time()
        lab.start(lost)
        rejoin = watch_rejoin(lab, lost, started, timeout=60 + 20 * gigabytes)
        lab.wait_ready(timeout=1)
        load.wait_until_flowing()
        pause = max(row["unprobed_pause_ms"] for row in load.rows if row["time"] > started)
        copies = copies_made_by(lab, lost)[before:]
        load.finish().check()
        if bench.show_stages:
            print(rejoin.promised, lab.logs(lines=12), sep="\n", file=sys.stderr)
    rate = copies[-1][1] / rejoin.took / 1e6
    least, most = rejoin.errors()
    yield Line(bench.titled(f"Rebuild of {gigabytes} GB under the mean load"),
               f"{rate:,.0f} MB/s in all, by {len(copies)} copies; ready after {rejoin}; "
               f"worst pause {pause:.0f} ms", "600 MB/s; within 25%; 300 ms",
               rate >= 600 and 0.75 <= least and most <= 1.25 and pause < 300)
