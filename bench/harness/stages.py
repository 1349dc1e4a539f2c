"""Where requests wait, from the histograms in the nodes' metrics."""

from __future__ import annotations

import re
import sys
from collections.abc import Iterator
from contextlib import contextmanager

from .lab import Lab

METRICS_PORT = 9740

# By stage: the count up to each bound, under its text, and the total of seconds under "sum".
Histograms = dict[str, dict[str, float]]


def turn_on_metrics(lab: Lab) -> None:
    """Restarts every node."""
    lab.config.write_text(re.sub(r"(?m)^\s*address = .*$", rf"\g<0>\nmetrics = {METRICS_PORT}",
                                 lab.config.read_text()))
    lab.start(*lab.stop(*(node.name for node in lab.nodes())))
    lab.wait_ready()


def read_histograms(lab: Lab, machine: str) -> Histograms:
    return histograms_in(lab.run("curl", "-s", "--noproxy", "*",
                                 f"http://127.0.0.1:{METRICS_PORT}/metrics", on=machine).stdout)


def histograms_in(page: str) -> Histograms:
    found: Histograms = {}
    pattern = r'_stage_seconds_(?:bucket|sum)\{.*stage="(\w+)"(?:,le="(.*)")?\} (\S+)'
    for stage, bound, value in re.findall(pattern, page):
        found.setdefault(stage, {})[bound or "sum"] = float(value)
    return found


def describe(before: Histograms, after: Histograms) -> Iterator[str]:
    for stage, values in after.items():
        gained = {key: value - before[stage][key] for key, value in values.items()}
        seconds, count = gained.pop("sum"), gained["+Inf"]
        if count:
            p99 = next(float(bound) for bound in gained if gained[bound] >= 0.99 * count)
            yield f"{stage} {seconds / count * 1000:.2f} (≤{p99 * 1000:g})"


@contextmanager
def stages_shown(lab: Lab) -> Iterator[None]:
    """Prints each stage's mean in milliseconds, a bound on its p99, and the pauses in the logs."""
    primary = lab.primary()
    before = {node: read_histograms(lab, node.name) for node in lab.nodes()}
    logged = {node: node.log.stat().st_size for node in before}
    yield
    for node, earlier in before.items():
        stages = ", ".join(describe(earlier, read_histograms(lab, node.name)))
        pauses = re.findall(r".*Longest waits.*", node.log.read_bytes()[logged[node]:].decode())
        print(f"{node.name}{' (primary)' * (node.name == primary)}: {stages}", *pauses, sep="\n",
              file=sys.stderr)
