"""Finds in the nodes' logs why primaries changed, and what went with each long pause."""

from __future__ import annotations

import functools
import json
import re
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

from .lab import Json

TAKEOVER = re.compile(r"serving as the primary in epoch \d+ after [\d.]+ ms; (.*)")
REPLICA = re.compile(r"\bgroup(\d+)-[abc]\b|\b[abc](\d*)\b")


class Event(NamedTuple):
    time: float
    log: Path
    text: str

    @property
    def cause(self) -> str:
        """Empty unless it is a takeover."""
        return found[1] if (found := TAKEOVER.match(self.text)) else ""


def read_logs(logs: list[Path]) -> dict[int, list[Event]]:
    """What each group's replicas said, in order. Groups count from 1."""
    groups = defaultdict(list)
    for log in logs:
        if name := REPLICA.fullmatch(log.stem):
            for stamp, text in re.findall(r"^(\S+)Z \w+: (.*)", log.read_text(), re.MULTILINE):
                moment = datetime.fromisoformat(f"{stamp}+00:00").timestamp()
                groups[int(name[1] or name[2] or 1)].append(Event(moment, log, text))
    return {group: sorted(events) for group, events in groups.items()}


@functools.cache
def samples_in(file: Path) -> list[Json]:
    # The last line may be half written.
    return [json.loads(line) for line in file.read_text().split("\n")[:-1]]


def read_faults(files: list[Path]) -> list[Json]:
    """Joins what each victim recorded."""
    faults: dict[float, Json] = {}
    for file in files:
        part = json.loads(file.read_text())
        fault = faults.setdefault(part["at"],
                                  {**part, "replicas": [], "machines": 0, "folders": set()})
        fault["folders"].add(file.parent)
        fault["replicas"] += part["replicas"]
        fault["machines"] += 1
        fault["late"] = max(fault["late"], part["late"])
    return [faults[at] for at in sorted(faults)]


def changes_of_primary(groups: dict[int, list[Event]], end: float) -> list[Event]:
    """Without each group's first primary, and its move to where the group belongs."""
    return [event for events in groups.values()
            for event in [each for each in events if each.cause][1:]
            if event.time < end and not event.cause.endswith("the group is new")]


def provokes(fault: Json, change: Event) -> bool:
    return bool(fault["at"] - 0.2 <= change.time <= fault["end"] + 1
                and change.cause.split()[0] in fault["replicas"])


def describe_changes(changes: list[Event]) -> str:
    causes = Counter(REPLICA.sub("the primary", change.cause, 1) for change in changes)
    return f"{len(changes)}" + "".join(f"; {count} × {cause}" for cause, count in causes.items())
