"""Adds up the results of many generators, and the samples of many machines."""

from __future__ import annotations

import itertools
import json
import statistics
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

from .fleet_blame import blame
from .fleet_causes import (Event, changes_of_primary, describe_changes, provokes, read_faults,
                           read_logs, samples_in)
from .fleet_plan import group_at
from .lab import Json, LabError
from .load import PROMISED_PAUSE_MS
from .usage import STOLEN

COUNTS = ("connections", "verified", "refused", "resets", "wrong_bytes", "unanswered")
RATES = ("requests_per_second", "upload_mb_per_second", "download_mb_per_second")
OPENING = ("connecting", "warming up")
NOTABLE_PAUSE_MS = 60
LONG_PAUSE_MS = 300


def percentile(results: list[Json], fraction: float) -> float:
    counts: Counter[float] = Counter()
    for result in results:
        counts.update(dict(result["latencies"]))
    left = fraction * counts.total()
    for bound in sorted(counts):
        left -= counts[bound]
        if left <= 0:
            return bound
    return 0


def measured_rows(result: Json) -> list[Json]:
    return [row for row in result["timeline"] if row["phase"] == "measuring"]


def common_window(results: list[Json]) -> tuple[float, float]:
    """When all generators were measuring at once."""
    times = [[row["time"] for row in measured_rows(result)] or [0] for result in results]
    return max(each[0] for each in times), min(each[-1] for each in times)


def describe_rates(results: list[Json], start: float, end: float) -> list[str]:
    requests, upload, download = (
        sum(statistics.fmean([row[rate] for row in measured_rows(result)
                              if start <= row["time"] <= end] or [0]) for result in results)
        for rate in RATES)
    groups = len({target["address"] for result in results for target in result["targets"]})
    return [
        f"In all: {requests:,.0f} requests/s, {upload:,.1f} MB/s in, {download:,.1f} MB/s out",
        f"For each of {groups} groups: {requests / groups:,.0f} requests/s, "
        f"{upload / groups:.2f} MB/s in"]


def describe_traffic(results: list[Json], start: float, end: float) -> list[str]:
    if end <= start:
        return ["The generators never all measured at once: give them longer."]
    return [
        f"All {len(results)} generators shared {end - start:.0f} s, from time {start:.0f}",
        *describe_rates(results, start, end),
        "Latency, over the whole run: p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.1f} ms".format(
            *(percentile(results, fraction) for fraction in (0.5, 0.99, 0.999))),
        f"Generators took up to {max(each['connect_seconds'] for each in results):.0f} s to "
        f"connect, and ran up to {max(each['own_lag_ms'] for each in results):.0f} ms late"]


def pauses_by_second(results: list[Json]) -> dict[int, Counter[str]]:
    """For each second, the longest pause of each group that ended in it."""
    seconds: defaultdict[int, Counter[str]] = defaultdict(Counter)
    for result in results:
        for target in result["targets"]:
            for row, pause in zip(result["timeline"], target["pauses_ms"]):
                if row["phase"] not in OPENING:
                    second = seconds[int(row["time"])]
                    second[target["address"]] = max(second[target["address"]], pause)
    return seconds


def describe_groups(results: list[Json], start: float, end: float) -> list[str]:
    worst: Counter[str] = Counter()
    for second, pauses in pauses_by_second(results).items():
        if start <= second <= end:
            worst |= pauses
    return ["Each group's worst pause, in ms: "
            + ", ".join(f"{pause:.0f} ({address})" for address, pause in worst.most_common())]


def describe_pauses(results: list[Json], start: float) -> list[str]:
    """Each stretch of seconds with notable pauses: which groups paused, and how the rest fared."""
    seconds = pauses_by_second(results)
    stretches: list[list[int]] = []
    for second in sorted(seconds):
        if max(seconds[second].values(), default=0) < NOTABLE_PAUSE_MS:
            continue
        if not stretches or second > stretches[-1][-1] + 1:
            stretches.append([])
        stretches[-1].append(second)
    lines = []
    for stretch in stretches:
        worst: Counter[str] = Counter()
        for second in stretch:
            worst |= seconds[second]
        paused = [pause for pause in worst.values() if pause >= NOTABLE_PAUSE_MS]
        rest = max((pause for pause in worst.values() if pause < NOTABLE_PAUSE_MS), default=0)
        lines.append(f"At {stretch[0] - start:+.0f} s (time {stretch[0]}), for {len(stretch)} s: "
                     f"{len(paused)} groups paused, median {statistics.median(paused):.0f} ms, "
                     f"worst {max(paused):.0f} ({worst.most_common(1)[0][0]}); "
                     f"the others at most {rest:.0f} ms")
    return lines


def describe_troubles(files: list[Path], start: float, end: float) -> list[str]:
    rates: defaultdict[str, list[tuple[float, str, float]]] = defaultdict(list)
    for file in files:
        for before, after in itertools.pairwise(samples_in(file)):
            if after["time"] < start or before["time"] > end:
                continue
            for what, count in after["troubles"].items():
                rate = (count - before["troubles"][what]) / (after["time"] - before["time"])
                rates[what].append((rate, file.stem, after["time"]))
    return ["Most {} a second: {:.0f}, in {} at time {:.0f}".format(what, *max(found))
            for what, found in rates.items() if max(found)[0] > 0]


def describe_usage(files: list[Path], start: float, end: float) -> list[str]:
    cores: defaultdict[str, list[float]] = defaultdict(list)
    stolen: dict[str, float] = {}
    for file in files:
        samples = [sample for sample in samples_in(file) if start <= sample["time"] <= end]
        if len(samples) < 2:
            continue
        first, last = samples[0], samples[-1]
        stolen[str(file.parent)] = ((last["troubles"][STOLEN] - first["troubles"][STOLEN])
                                    / 1000 / (last["time"] - first["time"]))
        for what, used in last["cpu_seconds"].items():
            cores[what].append((used - first["cpu_seconds"][what]) / (last["time"] - first["time"]))
    lines = [f"Cores used by {what} ({len(used)}): median {statistics.median(used):.2f}, "
             f"most {max(used):.2f}, in all {sum(used):.1f}"
             for what, used in sorted(cores.items())]
    lines += [f"The hypervisor took {stolen[machine]:.1f} cores of {machine}"
              for machine in sorted(stolen, key=stolen.__getitem__) if stolen[machine] >= 1]
    return lines + describe_troubles(files, start, end)


def describe_fault(fault: Json, results: list[Json], changes: list[Event], until: float) -> str:
    seconds = pauses_by_second(results)

    def worst(start: float, end: float) -> float:
        return max((max(pauses.values(), default=0) for second, pauses in seconds.items()
                    if start <= second < end), default=0)

    return (f"Fault `{fault['kind']}` at time {fault['at']:.0f} struck {fault['machines']} "
            f"machines within {fault['late'] * 1000:.0f} ms. Worst pause "
            f"{worst(fault['at'], fault['end']):.0f} ms, and afterwards "
            f"{worst(fault['end'], until):.0f}. Changes of primary: "
            + describe_changes([change for change in changes if provokes(fault, change)]))


def describe_status(file: Path) -> str:
    groups = json.loads(file.read_text())["groups"]
    states = Counter(group["state"] for group in groups)
    leading = Counter(replica["address"].rpartition(":")[0] for group in groups
                      for replica in group["replicas"] if replica["name"] == group["primary"])
    return (f"At time {file.stem.removeprefix('status-')}: "
            + ", ".join(f"{count} groups {state}" for state, count in states.items())
            + f"; at most {max(leading.values(), default=0)} primaries on a machine")


def long_pauses(results: list[Json]) -> list[tuple[float, int, int, float]]:
    """The start, end, group and worst pause of each stretch in which one group had some."""
    found = []
    open_stretches: dict[str, tuple[float, int, int, float]] = {}
    for second, pauses in sorted(pauses_by_second(results).items()):
        for address, pause in pauses.items():
            if pause < LONG_PAUSE_MS:
                continue
            start, before = second - 1 - pause / 1000, open_stretches.get(address)
            worst: float = pause
            if before and start <= before[1]:
                start, worst = before[0], max(pause, before[3])
            elif before:
                found.append(before)
            open_stretches[address] = start, second + 1, group_at(address), worst
    return sorted([*found, *open_stretches.values()])


def explain_pauses(results: list[Json], groups: dict[int, list[Event]]) -> list[str]:
    """For each long one: what its group's replicas said, and what the machines recorded."""
    lines = []
    by_generator = [(result["folder"], pauses_by_second([result])) for result in results]
    for start, end, group, worst in long_pauses(results):
        events = groups.get(group, [])
        clients = [folder for folder, seconds in by_generator
                   if any(group_at(address) == group and pause >= LONG_PAUSE_MS
                          for second in range(int(start), end)
                          for address, pause in seconds[second].items())]
        usage = [file for folder in {*clients, *(event.log.parent for event in events)}
                 for file in folder.glob("usage-*.jsonl")]
        # A replica reports its pauses at most once in 5 s.
        lines += [f"Time {start:.0f} to {end}: group{group} paused for up to {worst:.0f} ms, "
                  f"as {len(clients)} generators saw",
                  *(f"  {event.time - start:+.1f} s, {event.log.stem}: "
                    + event.text.partition(". Longest waits")[0]
                    for event in events if start <= event.time <= end + 5),
                  *(f"  {line}" for line in describe_troubles(usage, start, end))]
    return lines


def describe_causes(results: list[Json], groups: dict[int, list[Event]],
                    faults: list[Json]) -> list[str]:
    """Counts one for each generator, group and second."""
    causes = defaultdict(list)
    for result in results:
        for target in result["targets"]:
            group = group_at(target["address"])
            rows = itertools.pairwise(result["timeline"])
            for (before, row), pause in zip(rows, target["pauses_ms"][1:]):
                if pause >= LONG_PAUSE_MS and row["phase"] not in OPENING:
                    cause = blame(before["time"] - pause / 1000, row["time"], result["folder"],
                                  groups.get(group, []), faults)
                    causes[cause].append((pause, group, row["time"]))
    lines = []
    for cause, found in sorted(causes.items()):
        pause, group, moment = max(found)
        lines.append(f"{len(found)} long pauses, of up to {pause:.0f} ms "
                     f"(group{group}, time {moment:.0f}): {cause}")
    return lines


def describe_rush(results: list[Json]) -> list[str]:
    if not results:
        return []
    return [f"A rush opened {sum(each['verified'] for each in results):,} of "
            f"{sum(each['connections'] for each in results):,} sessions within "
            f"{max(each['connect_seconds'] for each in results):.1f} s. Their worst pause "
            f"afterwards was {max(each['worst_pause_ms'] for each in results):.0f} ms"]


def summarize(folders: list[Path], periods: Sequence[Sequence[float]] = ()) -> bool:
    """Prints the summary, and returns whether the run passed."""
    def find(pattern: str) -> list[Path]:
        return [file for folder in folders for file in sorted(folder.rglob(pattern))]

    files = find("load-*.json")
    unfinished = [file for file in files if not file.stat().st_size]
    results: list[Json] = [{**json.loads(file.read_text()), "folder": file.parent}
                           for file in files if file not in unfinished]
    if not results:
        raise LabError("found no finished load-*.json; name the folders given to `load --out`")
    start, end = common_window(results)
    worst = max(result["worst_pause_ms"] for result in results)
    unfinished += [file for file in find("rush-*.json") if not file.stat().st_size]
    rush = [json.loads(file.read_text()) for file in find("rush-*.json") if file not in unfinished]
    intact = all(result["intact"] for result in results + rush) and not unfinished
    passed = intact and worst < PROMISED_PAUSE_MS
    totals = {count: sum(result[count] for result in results) for count in COUNTS}
    groups, faults = read_logs(find("*.log")), read_faults(find("fault-*.json"))
    changes = changes_of_primary(groups, end)
    unprovoked = [each for each in changes if not any(provokes(fault, each) for fault in faults)]
    steady_end, *ends = [fault["at"] for fault in faults] + [end]
    print(*explain_pauses(results, groups),
          *describe_pauses(results, start),
          *describe_traffic(results, start, steady_end),
          *describe_usage(find("usage-*.jsonl"), start, steady_end),
          *(describe_fault(fault, results, changes, until) for fault, until in zip(faults, ends)),
          *map(describe_status, find("status-*.json")),
          *describe_rush(rush),
          *describe_causes(results, groups, faults),
          f"Unprovoked changes of primary, from the start: {describe_changes(unprovoked)}",
          *[error for result in results + rush for error in result["errors"]][:10],
          *(f"{file} is unfinished" for file in unfinished), sep="\n")
    for period in periods:
        print("\nFrom time {:.0f} to {:.0f}:".format(*period), *describe_rates(results, *period),
              *describe_usage(find("usage-*.jsonl"), *period), *describe_groups(results, *period),
              sep="\n")
    print(("PASSED" if passed else "FAILED")
          + ": {verified:,} of {connections:,} connections verified, {refused} refused, {resets} "
          "resets, {wrong_bytes} wrong bytes, {unanswered} requests unanswered".format_map(totals)
          + f", worst pause {worst:.0f} ms")
    return passed
