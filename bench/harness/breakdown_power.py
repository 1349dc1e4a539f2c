"""The table of a power loss of all three replicas. journal/power-loss.md explains its limits."""

from __future__ import annotations

import statistics
from bisect import bisect_left
from collections.abc import Callable, Iterator

from .breakdown_records import NODE, SERVER, Machine, Records, quantiles
from .breakdown_table import spread
from .lab import Json
from .load import Result

# Clients have worked off their backlog once no request has waited for longer.
FLOWING_MS = 500


class PowerTable:
    def __init__(self, records: Records) -> None:
        self._records, self._hardware = records, records.all_of("hardware")[0]
        self._statuses = records.all_of("status")
        self._losses = [event["time"] for event in records.all_of("power loss")]
        self._steady = records.all_of("steady")[0]["time"], self._losses[0]
        self._input_mb, self._requests = (
            statistics.mean(row[name] for row in records.rows(*self._steady))
            for name in ("upload_mb_per_second", "requests_per_second"))
        self._busy = min(each.shares(SERVER, *self._steady).computing
                         for each in records.replicas.values())

    def lines(self, brief: bool) -> Iterator[str]:
        records = self._records
        yield Result(records.load).summary()
        ages = [self._best_age(status) for status in self._between(*self._steady)]
        requests = quantiles(records.latencies(*self._steady).items(), .5, .9, .99, 1)
        written = (each.rates(*self._steady)["disk"][1] / 1e6 for each in records.replicas.values())
        yield (f"Steady: {self._input_mb:.0f} MB/s in, requests {spread(requests)} ms, server "
               f"{self._busy:.0%} busy, {statistics.mean(written):.0f} MB/s written to a disk of "
               f"{self._hardware['disk_mb']:.0f}; best checkpoint {statistics.mean(ages):.1f} s "
               f"old, at most {max(ages):.1f}")
        ends = [*self._losses[1:], records.all_of("end")[0]["time"]]
        for loss, start, end in zip(self._losses, records.all_of("power back"), ends):
            yield from self._recovery(loss, start["time"], end, brief)

    def _between(self, start: float, end: float) -> list[Json]:
        return [status for status in self._statuses if start <= status["time"] <= end]

    def _age(self, index: int, now: float) -> float:
        """The seconds of log that follow an entry."""
        before = self._between(0, now)
        commits = [max((each.get("committed", 0) for each in status["replicas"].values()),
                       default=0) for status in before]
        for at in range(1, len(commits)):
            commits[at] = max(commits[at - 1:at + 1])
        later = range(max(1, bisect_left(commits, index)), len(before))
        return float(sum(before[at]["time"] - before[at - 1]["time"] for at in later
                         if commits[at] > commits[at - 1]))

    def _best_age(self, status: Json) -> float:
        return self._age(max((each.get("checkpoint") or {}).get("index", 0)
                             for each in status["replicas"].values()), status["time"])

    def _first(self, start: float, end: float, name: str, holds: Callable[[Json], object]) -> float:
        return float(next((status["time"] for status in self._between(start, end)
                           if holds(status["replicas"][name])), end))

    def _recovery(self, loss: float, back: float, end: float, brief: bool) -> Iterator[str]:
        records = self._records
        takeover = next((each for each in records.takeovers if back < each["time"] < end), None)
        if not takeover:
            yield f"Power loss: not served in {end - back:.0f} s"
            return
        served, primary = takeover["time"], takeover["primary"]
        last = self._between(0, loss)[-1]
        head = max(each.get("committed", 0) for each in last["replicas"].values())
        age = self._best_age(last)
        waits = [pause.end - back for pause in records.worst_pauses(loss, served)
                 if pause.end > served]
        flowing = next((row["time"] for row in records.rows(back + max(waits), end)
                        if row["stall_ms"] < FLOWING_MS), end)
        queued = sum(count for row in records.rows(served, flowing)
                     for ms, count in row["latencies"] if ms / 1000 > row["time"] - served)
        reading = age * self._input_mb / self._hardware["disk_mb"]
        running, backlog = age * self._busy, queued / self._requests * self._busy
        marks = quantiles(((wait, 1) for wait in waits), .5, .9, 1)
        ready = max(self._first(served, end, name, lambda each: each["ready"])
                    for name in records.replicas)
        yield (f"Power loss, checkpoint {age:.1f} s old, limit "
               f"{max(reading, running) + backlog:.1f} s (read {reading:.1f} or run {running:.1f}, "
               f"backlog {backlog:.1f}): served after {served - back:.1f}, connections "
               f"{spread(marks)}, flowing {flowing - back:.1f}, all ready "
               f"{'not by ' * (ready == end)}{ready - back:.1f}")
        for machine in records.replicas.values():
            if machine.name == primary or not brief:
                yield (f"- {'primary' if machine.name == primary else 'backup'}: "
                       f"{self._phases(machine, loss, back, end, head)}")
        if not brief:
            machine = records.replicas[primary]
            yield (f"- {queued} requests queued; until flowing: server "
                   f"{machine.shares(SERVER, served, flowing)}, node "
                   f"{machine.shares(NODE, served, flowing)}; worst later pause "
                   f"{max((row['stall_ms'] for row in records.rows(flowing, end)), default=0):.0f}")

    def _phases(self, machine: Machine, loss: float, back: float, end: float, head: int) -> str:
        name = machine.name
        opened = next((time for time, _ in machine.said("listens on", back, end)), end)
        restored = self._first(opened, end, name, lambda each: each.get("executed"))
        replayed = self._first(restored, end, name, lambda each: each.get("executed", 0) >= head)
        statuses = [status["replicas"][name] for status in self._between(opened, replayed)]
        checkpoints = sorted({each["checkpoint"]["index"] for each in statuses
                              if each.get("checkpoint")} - {0}) or [0]
        text = (f"{self._age(checkpoints[0], loss):.1f} s of log; start {opened - back:.1f}, "
                f"restore {restored - opened:.1f}, replay {replayed - restored:.1f}")
        if len(surveys := machine.between(back, replayed)) < 2:
            return text
        seconds = surveys[-1]["time"] - surveys[0]["time"]
        read, written, busy = machine.rates(back, replayed)["disk"]
        return (f"{text} (server {machine.shares(SERVER, restored, replayed)}, node "
                f"{machine.shares(NODE, restored, replayed)}); disk {busy:.0%}, "
                f"{read * seconds / 1e6:.0f}+{written * seconds / 1e6:.0f} MB; "
                f"{len(checkpoints) - 1} checkpoints, "
                f"{len(machine.said('copying a checkpoint', back, end))} copies")
