"""Follows a group's status and its threads' work through faults, to say where a pause came from."""

from __future__ import annotations

import json
import threading
import time
from itertools import pairwise
from operator import itemgetter
from pathlib import Path
from subprocess import PIPE
from typing import NamedTuple

from .lab import Json, Lab
from .load import Load
from .rejoin_rows import state_of_rejoin
from .usage import children_of, running_seconds

LOOK_SECONDS, COUNT_SECONDS = 0.25, 2


class Work(NamedTuple):
    """Seconds on a processor."""

    server: float  # All its processes, with their part in checkpoints and sweeps.
    node: float  # Its own thread.


def work_of(node: int) -> Work:
    carriers = [pid for runtime in children_of(node) for pid in children_of(runtime)]
    return Work(sum(map(running_seconds, carriers)), running_seconds(node))


def doing(replica: Json) -> str:
    if not replica["reachable"]:
        return "silent"
    if replica["serving"]:
        held = (replica.get("window") or {}).get("held_by")
        return f"serves, held by {held}" if held else "serves"
    if replica["role"] != "backup" and not replica.get("rejoin"):
        return str(replica["role"])
    return f"{'in step' if replica['ready'] else state_of_rejoin(replica)} {replica['lag_ms']:.0f}"


class Watch:
    """When its `with` block ends, it writes all that it saw to `record`."""

    def __init__(self, lab: Lab, load: Load, record: Path) -> None:
        self._lab, self._load, self._record = lab, load, record
        self._looks: list[tuple[float, dict[str, Json]]] = []
        self._counts: list[tuple[float, dict[str, Work]]] = []
        self._ended = threading.Event()
        self._threads = [threading.Thread(target=each, daemon=True)
                         for each in (self._look, self._count)]

    def __enter__(self) -> Watch:
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._ended.set()
        for thread in self._threads:
            thread.join()
        lines = [(row["time"], "pause {pause_ms:.0f} ms, p50 {p50_ms:.1f}, "
                  "{requests_per_second:.0f} requests/s".format_map(row))
                 for row in self._load.rows]
        lines += [(at, " | ".join(
            f"{name} {doing(each)}, checkpoint {each.get('checkpoint', {}).get('index')}"
            for name, each in replicas.items())) for at, replicas in self._looks]
        lines += [(last[0], self._busy(first, last)) for first, last in pairwise(self._counts)]
        self._record.write_text("".join(
            f"{time.strftime('%T', time.gmtime(at))}.{int(at % 1 * 1000):03} {text}\n"
            for at, text in sorted(lines)) + self._lab.logs(lines=200))

    def pauses(self, start: float) -> str:
        """From then until now: the worst pause, when it began and what the replicas then did; and
        the median and the ninth decile of each row's worst."""
        rows = sorted((row for row in self._load.rows if row["time"] > start),
                      key=itemgetter("pause_ms"))
        began = rows[-1]["time"] - rows[-1]["pause_ms"] / 1000
        _, replicas = next((look for look in self._looks if look[0] > max(began, start)),
                           self._looks[-1])
        median, decile = (rows[len(rows) * tenths // 10]["pause_ms"] for tenths in (5, 9))
        return (f"{rows[-1]['pause_ms']:.0f} ms at {max(began - start, 0):.1f} s "
                f"({'; '.join(map(doing, replicas.values()))}), spread {median:.0f}/{decile:.0f}")

    def phases(self, name: str, start: float) -> str:
        """The seconds that this replica has since spent in each state of a rejoin."""
        spent: dict[str, float] = {}
        lag = 0
        for (before, _), (at, replicas) in pairwise(self._looks):
            if at > start and not replicas[name].get("ready"):
                state = state_of_rejoin(replicas[name])
                spent[state] = spent.get(state, 0) + at - max(before, start)
                lag = max(lag, replicas[name].get("lag_ms", 0))
        return (", ".join(f"{state} {seconds:.1f}" for state, seconds in spent.items())
                + f", at most {lag / 1000:.1f} behind")

    def busy(self, start: float) -> str:
        counts = [count for count in self._counts if count[0] > start]
        return self._busy(counts[0], counts[-1]) if len(counts) > 1 else "too short to count"

    @staticmethod
    def _busy(first: tuple[float, dict[str, Work]], last: tuple[float, dict[str, Work]]) -> str:
        return "busy " + " ".join("/".join(
            f"{100 * max(0, now - then) / (last[0] - first[0]):.0f}"
            for now, then in zip(work, first[1].get(name, Work(0, 0))))
            for name, work in last[1].items())

    def _look(self) -> None:
        """The lab answers nothing while it ends a crowd, so one shell stays to ask the group."""
        with self._lab.spawn(
                "sh", "-c", 'while read _; do "$@" | tr -d "\\n"; echo; done', "sh",
                self._lab.program, "status", "--config", self._lab.config, "--json", "--timeout",
                LOOK_SECONDS, on="router", stdin=PIPE, stdout=PIPE, text=True) as shell:
            assert shell.stdin and shell.stdout
            while not self._ended.wait(LOOK_SECONDS):
                at = time.time()
                print(file=shell.stdin, flush=True)
                replicas = json.loads(shell.stdout.readline())["groups"][0]["replicas"]
                self._looks.append((at, {each["name"]: each for each in replicas}))

    def _nodes(self) -> dict[str, int]:
        return {node.name: node.pid or 0 for node in self._lab.machines() if node.kind == "replica"}

    def _count(self) -> None:
        nodes = self._nodes()
        while not self._ended.wait(COUNT_SECONDS):
            if any(each["reachable"] and not running_seconds(nodes[name])
                   for _, replicas in self._looks[-1:] for name, each in replicas.items()):
                nodes = self._nodes()
            self._counts.append((time.time(), {name: work_of(pid) for name, pid in nodes.items()}))
