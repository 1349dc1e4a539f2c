"""The table of bench/breakdown. journal/where-the-time-goes.md explains its limits and columns."""

from __future__ import annotations

import re
import statistics
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from .breakdown_records import NODE, SERVER, Machine, Pause, Records, quantiles
from .lab import Json
from .load import Result

# Clients may work off a failover's backlog for this long.
AFTERMATH_SECONDS = 2
DETAIL = r"- (primary|backup|joiner|stages|gateway|until served):"
BLAME = r"ms(?: so far)?: ([^.]*).*Longest waits"
# A joiner's steps, by what its /ready says. The first that matches counts.
STEPS = {"^ok": "ready", "waiting for a checkpoint": "awaiting a checkpoint", "copying": "copying",
         "restoring": "restoring", "behind": "replaying", "yet to match": "comparing memory",
         "disk": "behind on its disk", "^$": "starting"}


def spread(values: list[float]) -> str:
    return "; ".join(f"{value:,.{int(value < 20)}f}" for value in values)


class Table:
    def __init__(self, records: Records) -> None:
        self._records = records
        self._hardware = hardware = records.all_of("hardware")[0]
        self._steady, self._end = (records.all_of(kind)[0]["time"] for kind in ("steady", "end"))
        self._crashes = [event["time"] for event in records.all_of("crash")]
        self._steady_end = min([*self._crashes, self._end]) - 0.5
        self._request_ms = (records.bare["p50_ms"] + hardware["write_ms"]
                            + hardware["more_trips"] * hardware["round_trip_ms"])

    def lines(self, brief: bool) -> Iterator[str]:
        for line in self._all_lines():
            if not brief:
                yield line
            elif not re.match(DETAIL, line):
                yield line.partition("; last 1%")[0].strip()

    def _all_lines(self) -> Iterator[str]:
        records = self._records
        yield ("Round trip {round_trip_ms:.2f} ms, durable write {write_ms:.2f} ms, disk "
               "{disk_mb:.0f} MB/s, card {card_mb:.0f} MB/s".format_map(self._hardware))
        yield Result(records.load).summary()
        bare = quantiles(dict(records.bare["latencies"]).items(), .5, .9, .99, 1)
        yield f"Bare: {records.bare['upload_mb_per_second']:.0f} MB/s in, {spread(bare)} ms"
        yield f"\nSteady, limit {self._request_ms:.2f} ms"
        yield from self._period(self._steady, self._steady_end)
        ends = [*self._crashes[1:], self._end]
        for crash, start, end in zip(self._crashes, records.all_of("start"), ends):
            yield from self._failover(crash)
            yield from self._rejoin(crash, start, end)
        for takeover in records.takeovers:
            if takeover["time"] > self._steady and not any(
                    0 < takeover["time"] - crash < AFTERMATH_SECONDS for crash in self._crashes):
                yield "At {:.0f} s, {cause}".format(takeover["time"] - self._steady, **takeover)

    def _period(self, start: float, end: float, joiner: Machine | None = None) -> Iterator[str]:
        records = self._records
        rows = records.rows(start, end)
        requests = quantiles(records.latencies(start, end).items(), .5, .9, .99, 1)
        offered = statistics.mean(row["upload_mb_per_second"] for row in rows)
        yield f"- {offered:.0f} MB/s in; requests {spread(requests)} ms"
        yield from self._connections(records.worst_pauses(start, end), start)
        for machine in records.replicas.values():
            surveys = machine.between(start, end)
            if len(surveys) < 2:
                continue
            leads = surveys[-1]["primary"]
            role = "joiner" if machine is joiner else "primary" if leads else "backup"
            yield f"- {role}: {self._use(machine, start, end)}"
            if leads:
                yield f"- stages: {machine.stages(start, end)}"
        gateway = records.gateway.rates(start, end)
        yield (f"- gateway: {gateway['cores']:.1f} cores, relay {gateway['relay']:.0%}; "
               f"{records.gateway.stages(start, end)}")

    def _use(self, machine: Machine, start: float, end: float) -> str:
        rates = machine.rates(start, end)
        read, written, busy = rates["disk"]
        return (f"server {machine.shares(SERVER, start, end)}, node "
                f"{machine.shares(NODE, start, end)}, {rates['cores']:.1f} cores, "
                f"{rates['links']:.1f} on links; disk {busy:.0%}, {read / 1e6:.0f}+"
                f"{written / 1e6:.0f}; card {rates['card'][0] / 1e6:.0f}, "
                f"{rates['card'][1] / 1e6:.0f}")

    def _connections(self, pauses: list[Pause], since: float) -> Iterator[str]:
        """Who the last hundredth were, and what the nodes blamed around the very last."""
        if not pauses:
            return
        marks = quantiles(((pause.ms, 1) for pause in pauses), .5, .9, 1)
        last = pauses[-max(1, len(pauses) // 100):]
        kinds = Counter("own BBR" if pause.probed else pause.role for pause in last)
        worst = max(pauses, key=lambda pause: (not pause.probed, pause.ms))
        blamed = {cause
                  for machine in self._records.replicas.values()
                  for _, found in machine.said(BLAME, worst.start, worst.end + 5)
                  for cause in found[1].split("; ")
                  if any(each["primary"] for each in machine.between(worst.start, worst.end + 1))}
        lag = max(row["own_lag_ms"] for row in self._records.rows(worst.start, worst.end + 0.5))
        yield (f"- {len(pauses)} connections {spread(marks)} ms; last 1%: "
               f"{', '.join(f'{count} {kind}' for kind, count in kinds.most_common())}; unprobed "
               f"{worst.ms:.0f} at {worst.start - since:.1f} s, client late {lag:.0f}"
               + "".join(f"; {cause}" for cause in sorted(blamed)))

    def _failover(self, crash: float) -> Iterator[str]:
        records, hardware = self._records, self._hardware
        limit = 4 * hardware["round_trip_ms"] + 2 * hardware["write_ms"] + self._request_ms
        takeover = next((each for each in records.takeovers if each["time"] > crash), None)
        if not takeover:
            yield "\nNo failover"
            return
        served, successor = takeover["time"], records.replicas[takeover["primary"]]
        silent = served - takeover["pause_ms"] / 1000
        struck = records.worst_pauses(silent + takeover["pause_ms"] / 2000, served)
        yield f"\nFailover, limit {limit:.1f} ms: served after {takeover['pause_ms']:.0f}"
        yield from self._connections(struck, silent)
        if struck:
            most, = quantiles(((pause.end, 1) for pause in struck), .9)
            after = records.worst_pauses(served, served + AFTERMATH_SECONDS)
            yield (f"- until served: node {successor.shares(NODE, silent, served)}; to the 90% at "
                   f"{1000 * (most - silent):.0f}: node {successor.shares(NODE, served, most)}, "
                   f"server {successor.shares(SERVER, served, most)}; worst in 2 s "
                   f"{max(pause.ms for pause in after if not pause.probed):.0f}")

    def _rejoin(self, crash: float, start: Json, cut_off: float) -> Iterator[str]:
        joiner, began = self._records.replicas[start["machine"]], start["time"]
        surveys = joiner.between(began, cut_off)
        ready = next((survey["time"] for survey in surveys if survey["ready"] == "ok"), None)
        end = ready or cut_off
        steps: dict[str, float] = {}
        for earlier, later in pairwise([{"time": began, "ready": ""}, *joiner.between(began, end)]):
            step = next((name for pattern, name in STEPS.items()
                         if re.search(pattern, earlier["ready"])), earlier["ready"][:40])
            steps[step] = steps.get(step, 0) + later["time"] - earlier["time"]
        copies = [f"{int(found[1]) / 1e6:.0f}" for _, found in
                  joiner.said(r"(\d+) of its \d+ bytes", began, end)]
        yield (f"\nRejoin{', wiped' * start['wiped']}, limit "
               f"{self._least_rejoin(began - crash, start['wiped']):.1f} s: "
               f"{'ready' if ready else 'not ready'} after {end - began:.1f}")
        yield ("- " + ", ".join(f"{step} {seconds:.1f}" for step, seconds in steps.items())
               + f"; copied {'+'.join(copies) or 0} MB")
        yield from self._period(began, end, joiner)

    def _least_rejoin(self, down: float, wiped: bool) -> float:
        """The quicker of a copy and a replay, with what the live log leaves of the disk, the card
        and the server's thread."""
        records, hardware = self._records, self._hardware
        steady = self._steady, self._steady_end
        taken = statistics.mean(row["upload_mb_per_second"] for row in records.rows(*steady))
        spare = max(1, min(hardware["disk_mb"], hardware["card_mb"] or float("inf")) - taken)
        busy = min(each.shares(SERVER, *steady).computing for each in records.replicas.values())
        state = max((int(found[1]) / 1e6 for each in records.replicas.values()
                     for _, found in each.said(r"of its (\d+) bytes", self._steady, self._end)),
                    default=float("inf"))
        copy = state / spare / (1 - busy)
        replay = max(down * busy / (1 - busy), down * taken / spare)
        return float(copy if wiped else min(copy, replay))
