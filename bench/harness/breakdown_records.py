"""What the probes and the load generator recorded, between any two times."""

from __future__ import annotations

import json
import re
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Sequence
from contextlib import suppress
from datetime import datetime
from itertools import accumulate, pairwise
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from .lab import Json
from .stages import describe

# Where a glance has the node's thread, and the server's.
NODE, SERVER = 1, 4


class Pause(NamedTuple):
    connection: int
    role: str
    start: float
    ms: float
    probed: bool

    @property
    def end(self) -> float:
        return self.start + self.ms / 1000


class Shares(NamedTuple):
    """Of one thread's time. For the rest it sleeps, until it is given work."""

    computing: float
    queued: float
    blocked: float

    def __str__(self) -> str:
        return "/".join(f"{100 * share:.0f}" for share in (*self, max(0, 1 - sum(self))))


def quantiles(counts: Iterable[tuple[float, float]], *parts: float) -> list[float]:
    values, weights = zip(*sorted(counts))
    totals = list(accumulate(weights))
    return [values[bisect_left(totals, part * totals[-1])] for part in parts]


def read_lines(file: Path) -> list[Json]:
    found = []
    for line in file.read_text().splitlines():
        with suppress(ValueError):  # A crash cuts the last one short.
            found.append(json.loads(line))
    return found


class Machine:
    def __init__(self, record: Path) -> None:
        self.name = record.stem
        self.surveys = read_lines(record)
        self.glances = [glance for survey in self.surveys for glance in survey["glances"]]
        self.log = [(datetime.fromisoformat(f"{stamp}+00:00").timestamp(), text) for stamp, text in
                    re.findall(r"(?m)^(\S+)Z \w+: (.*)", record.with_suffix(".log").read_text())]

    def between(self, start: float, end: float) -> list[Json]:
        return [survey for survey in self.surveys if start <= survey["time"] <= end]

    def said(self, pattern: str, start: float, end: float) -> list[tuple[float, re.Match[str]]]:
        return [(time, found) for time, text in self.log
                if start <= time <= end and (found := re.search(pattern, text))]

    def shares(self, thread: int, start: float, end: float) -> Shares:
        glances = [glance for glance in self.glances if start <= glance[0] <= end]
        if len(glances) < 2:
            return Shares(0, 0, 0)
        seconds = glances[-1][0] - glances[0][0]
        # A server that is started again counts from zero.
        computing, queued = (sum(max(0, later[at] - earlier[at])
                                 for earlier, later in pairwise(glances) if earlier[thread])
                             for at in (thread, thread + 1))
        blocked = sum(glance[thread + 2] for glance in glances) / len(glances)
        return Shares(computing / seconds, queued / seconds, blocked)

    def rates(self, start: float, end: float) -> Json:
        """Cores by threads' names, and what the disk and the card did in a second."""
        first, *_, last = self.between(start, end)
        seconds = last["time"] - first["time"]
        rates = {name: (used - first["cpu"].get(name, 0)) / seconds
                 for name, used in last["cpu"].items()}
        return {"cores": sum(rates.values()),
                "links": rates.get("lane-in", 0) + rates.get("lane-out", 0),
                "relay": rates.get("relay", 0),
                **{part: [(now - then) / seconds for now, then in zip(last[part], first[part])]
                   for part in ("disk", "card")}}

    def stages(self, start: float, end: float) -> str:
        paged = [survey["stages"] for survey in self.between(start, end) if survey["stages"]]
        return ", ".join(describe(paged[0], paged[-1])) if paged else ""


class Records:
    def __init__(self, folders: Sequence[Path]) -> None:
        def files(pattern: str) -> list[Path]:
            return sorted(file for folder in folders for file in folder.rglob(pattern))

        self.events = sorted((event for file in files("events.jsonl")
                              for event in read_lines(file)), key=itemgetter("time"))
        self.load = json.loads(files("load.json")[0].read_text())
        self.bare: Json = next((json.loads(file.read_text()) for file in files("bare.json")), {})
        self.pauses = [Pause(*pause) for pause in self.load["pauses_by_second"]]
        by_time = {each["time"]: each for event in self.all_of("takeovers")
                   for each in event["events"]}
        self.takeovers = [by_time[time] for time in sorted(by_time)]
        machines = {file.stem: Machine(file) for file in files("*.probe")}
        self.gateway = machines.pop("g1")
        self.replicas = machines

    def all_of(self, kind: str) -> list[Json]:
        return [event for event in self.events if event["kind"] == kind]

    def rows(self, start: float, end: float) -> list[Json]:
        return [row for row in self.load["timeline"] if start < row["time"] <= end]

    def latencies(self, start: float, end: float) -> Counter[float]:
        counts: Counter[float] = Counter()
        for row in self.rows(start, end):
            counts.update(dict(row["latencies"]))
        return counts

    def worst_pauses(self, start: float, end: float) -> list[Pause]:
        """Each connection's longest of those under way at some time between, shortest first."""
        overlapping = (pause for pause in self.pauses if pause.start <= end and pause.end >= start)
        worst = {pause.connection: pause for pause in sorted(overlapping, key=lambda p: p.ms)}
        return sorted(worst.values(), key=lambda pause: pause.ms)
