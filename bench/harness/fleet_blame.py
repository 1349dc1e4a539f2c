"""Sorts a fleet's long pauses by what went on around them."""

from __future__ import annotations

import functools
import itertools
from pathlib import Path

from .fleet_causes import Event, provokes, samples_in
from .lab import Json
from .usage import STOLEN

STARVED_CORES = 2.5
CATCH_UP_SECONDS = 15
UNKNOWN = "no cause is known"


@functools.cache
def stolen_by_second(machine: Path) -> list[tuple[float, float, float]]:
    return [(before["time"], after["time"], (after["troubles"][STOLEN] - before["troubles"][STOLEN])
             / 1000 / (after["time"] - before["time"]))
            for file in machine.glob("usage-*.jsonl")
            for before, after in itertools.pairwise(samples_in(file))]


def blame(start: float, end: float, client: Path, events: list[Event], faults: list[Json]) -> str:
    """A machine is known by its folder. `events` are the group's."""
    def stolen(machine: Path) -> float:
        return max((cores for since, until, cores in stolen_by_second(machine)
                    if since < end and start < until), default=0)

    takeovers = [event for event in events if event.cause and event.time <= end]
    changes = [event for event in takeovers if event.time >= start]
    primaries = {event.log.parent for event in takeovers[-len(changes) - 1:]}
    machines = {event.log.parent for event in events
                if any(start < until for _, until, _ in stolen_by_second(event.log.parent))
                or not stolen_by_second(event.log.parent)}  # Without those lost for good.
    present = [fault for fault in faults if fault["at"] < end and start < fault["end"]]
    struck = {machine: fault["kind"] for fault in present for machine in fault["folders"]}
    backups = [each for each in machines - primaries if struck.get(each) in (None, "tenth")]
    cores, starved = max((stolen(client), "the client's machine"),
                         (max(map(stolen, primaries), default=0), "the primary's machine"),
                         (min(map(stolen, backups), default=0), "each live backup's machine"))
    starvation = f"the hypervisor starved {starved}" if cores >= STARVED_CORES else ""
    if any(provokes(fault, change) for fault in present for change in changes):
        return "a provoked failover" + (starvation and f", and {starvation}")
    if struck.get(client) == "gateway":
        return "the client's gateway died"
    if starvation:
        return starvation
    if "tenth" in map(struck.get, {client, *machines}):
        return "a machine lost packets"
    if any(0 < end - fault["end"] < CATCH_UP_SECONDS and machines & fault["folders"]
           for fault in faults):
        return "a replica caught up"
    return "an unprovoked change of primary" if changes else UNKNOWN
