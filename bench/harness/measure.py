"""What the rows of bench/table have in common."""

from __future__ import annotations

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .lab import Lab
from .load import Load, Result
from .scenario import temporary_lab
from .servers import Server
from .stages import stages_shown, turn_on_metrics
from .usage import ThreadUse, card_bytes, cpu_seconds, thread_use


@dataclass(frozen=True)
class Line:
    """A line of the table. `met` is None where there is no target."""

    measure: str
    result: str
    target: str = ""
    met: bool | None = None


@dataclass(frozen=True)
class Bench:
    seconds: float
    crashes: int
    soak_minutes: float
    seed: int
    program: Path
    out: Path
    warm_up: float = 3
    with_bare: bool = True
    show_threads: bool = False
    show_stages: bool = False
    long_seconds: float = 300
    in_memory: bool = False

    @contextmanager
    def lab(self, make_server: Callable[[Path], Server],
            bare: bool = False) -> Iterator[tuple[Lab, Server]]:
        with temporary_lab(make_server, self.program, self.in_memory, bare=bare) as started:
            if self.show_stages and not bare:
                turn_on_metrics(started[0])
            yield started

    def load(self, lab: Lab, server: Server, **options: Any) -> Load:
        return Load(lab, server, seed=self.seed, warm_up=self.warm_up, **options)

    def steady(self, lab: Lab, server: Server, once_connected: Callable[[], None] = lambda: None,
               **options: Any) -> Result:
        """Measures undisturbed traffic. The result gains `cores`: each machine's use of CPU."""
        load = self.load(lab, server, **options)
        load.wait_until_connected()
        once_connected()
        with load:
            with ExitStack() as shown:
                if self.show_stages and not lab.bare:
                    shown.enter_context(stages_shown(lab))
                if self.show_threads:
                    shown.enter_context(threads_shown(lab, load))
                cores = cores_used(lab, self.seconds)
            result = load.finish().check(max_pause_ms=float("inf"))
        result["cores"] = cores
        return result

    def measure(self, make_server: Callable[[Path], Server], bare: bool = False,
                **options: Any) -> Result:
        with self.lab(make_server, bare) as (lab, server):
            return self.steady(lab, server, **options)

    def compare(self, make_server: Callable[[Path], Server],
                **options: Any) -> tuple[Result | None, Result]:
        """The same traffic on the bare server, if that is wanted, then on the protected one."""
        bare = self.measure(make_server, bare=True, **options) if self.with_bare else None
        return bare, self.measure(make_server, **options)

    def titled(self, measure: str) -> str:
        return f"{measure}, state in memory" if self.in_memory else measure


@contextmanager
def threads_shown(lab: Lab, load: Load) -> Iterator[None]:
    """Prints how busy each machine's threads were, how often a second they were woken, and what
    its network card carried."""
    processes = {node.name: node.processes() for node in lab.nodes()}
    processes["client"] = [load.process.pid]
    primary = "" if lab.bare else lab.primary()
    before = {name: thread_use(pids) for name, pids in processes.items()}
    carried = {name: card_bytes(pids[0]) for name, pids in processes.items() if pids}
    start = time.monotonic()
    yield
    seconds = time.monotonic() - start
    for name, pids in processes.items():
        rates = []
        for thread, use in thread_use(pids).items():
            earlier = before[name].get(thread, ThreadUse("", 0, 0))
            rates.append(((use.cpu_seconds - earlier.cpu_seconds) / seconds,
                          (use.time_slices - earlier.time_slices) / seconds, use.name))
        busy = ", ".join(f"{thread} {cores:.0%} ({wakes:,.0f}/s)"
                         for cores, wakes, thread in rates if cores >= 0.01)
        if pids:
            received, sent = ((now - then) / seconds / 1e6
                              for now, then in zip(card_bytes(pids[0]), carried[name]))
            busy += f"; {received:.0f} MB/s in, {sent:.0f} out"
        print(f"{name}{' (primary)' * (name == primary)}: {sum(rate[0] for rate in rates):.2f} "
              f"cores: {busy}", file=sys.stderr)


def cores_used(lab: Lab, seconds: float) -> dict[str, float]:
    processes = {node.name: node.processes() for node in lab.nodes()}
    before = {name: cpu_seconds(pids) for name, pids in processes.items()}
    time.sleep(seconds)
    return {name: (cpu_seconds(pids) - before[name]) / seconds for name, pids in processes.items()}


def megabytes_per_second(result: Result) -> float:
    return float(result["upload_mb_per_second"] + result["download_mb_per_second"])


def cpu_line(measure: str, bare: Result | None, ours: Result) -> Line:
    def cost(result: Result) -> str:
        cores = sum(result["cores"].values())
        return (f"{cores:.2f} cores, {cores / result['requests_per_second'] * 1e6:.0f} µs/request, "
                f"{cores / megabytes_per_second(result) * 1000:.1f} s/GB")

    return Line(f"CPU of all processes, {measure}",
                f"{cost(ours)}; bare {cost(bare)}" if bare else cost(ours))
