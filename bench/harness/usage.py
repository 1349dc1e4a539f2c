"""What processes cost, from /proc."""

from __future__ import annotations

import glob
import os
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

STOLEN = "ms of CPU stolen"


def _read(path: Path) -> str:
    try:
        return path.read_text()
    except OSError:
        return ""  # The process has just ended.


def children_of(pid: int) -> list[int]:
    return [int(child) for children in glob.glob(f"/proc/{pid}/task/*/children")
            for child in _read(Path(children)).split()]


def family_of(pid: int) -> list[int]:
    """The process, then its descendants."""
    found = [pid]
    for parent in found:
        found += children_of(parent)
    return found


def running_seconds(pid: int) -> float:
    """Of its first thread. Zero if it has ended."""
    return int(_read(Path(f"/proc/{pid}/schedstat")).partition(" ")[0] or 0) / 1e9


def cpu_seconds(pids: Iterable[int]) -> float:
    """User and system time, with that of children which have ended."""
    ticks = sum(int(field) for pid in pids
                for field in _read(Path(f"/proc/{pid}/stat")).rpartition(")")[2].split()[11:15])
    return ticks / os.sysconf("SC_CLK_TCK")


class ThreadUse(NamedTuple):
    name: str
    cpu_seconds: float
    time_slices: int
    queued_seconds: float = 0  # Waiting for a processor.


def thread_use(pids: Iterable[int]) -> dict[int, ThreadUse]:
    """By thread id. A thread without a name of its own has its process's, and a plus sign."""
    threads = {}
    for pid in pids:
        process = _read(Path(f"/proc/{pid}/comm")).strip()
        for task in map(Path, glob.glob(f"/proc/{pid}/task/*")):
            name, counts = _read(task / "comm").strip(), _read(task / "schedstat").split()
            if name == process and int(task.name) != pid:
                name += "+"
            if counts:
                threads[int(task.name)] = ThreadUse(name, int(counts[0]) / 1e9, int(counts[2]),
                                                    int(counts[1]) / 1e9)
    return threads


def card_bytes(pid: int) -> tuple[int, int]:
    """What the network card of that process's machine in a lab has received and sent."""
    for line in _read(Path(f"/proc/{pid}/net/dev")).splitlines():
        name, _, counts = line.partition(":")
        if name.strip() == "eth0":
            return int(counts.split()[0]), int(counts.split()[8])
    return 0, 0


def machine_cpu_seconds() -> float:
    """The time that all the machine's CPUs have been busy."""
    user, nice, system, _, _, irq, softirq = map(int, _read(Path("/proc/stat")).split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def memory_bytes(pids: Iterable[int]) -> int:
    """Resident memory, with shared pages divided among those who share them."""
    return _total(pids, "smaps_rollup", "Pss:")


def page_table_bytes(pids: Iterable[int]) -> int:
    return _total(pids, "status", "VmPTE:")


def _total(pids: Iterable[int], file: str, field: str) -> int:
    return sum(int(line.split()[1]) * 1024 for pid in pids
               for line in _read(Path(f"/proc/{pid}/{file}")).splitlines()
               if line.startswith(field))


def machine_troubles() -> dict[str, float]:
    """Counts since the machine started, of what may explain a pause."""
    names, counts = (line.split() for line in _read(Path("/proc/net/snmp")).splitlines()
                     if line.startswith("Tcp:"))
    cards = {line.partition(":")[0].strip(): list(map(int, line.partition(":")[2].split()))
             for line in _read(Path("/proc/net/dev")).splitlines()[2:]}
    on_disk, _, _, stolen = (1000 * int(ticks) / os.sysconf("SC_CLK_TCK")
                             for ticks in _read(Path("/proc/stat")).split()[5:9])
    return {STOLEN: stolen, "ms of waiting for a disk": on_disk,
            "segments resent": int(counts[names.index("RetransSegs")]),
            "MB through the busiest card": max(card[0] + card[8] for card in cards.values()) / 1e6,
            "packets dropped": sum(card[3] + card[11] for card in cards.values()),
            "packets that a gateway's device dropped": sum(
                card[11] for name, card in cards.items() if name.startswith("us-"))}
