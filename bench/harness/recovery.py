"""Watching replicas write and copy checkpoints."""

from __future__ import annotations

import re
from pathlib import Path

from .lab import Json, Lab, wait_for

SECTOR, SECTOR_CONTENT = 512, 500


def replica(lab: Lab, name: str) -> Json:
    """Its part of `status --json`."""
    return dict({each["name"]: each for each in lab.group()["replicas"]}[name])


def content_of(sectors: bytes) -> bytes:
    """Of a log's file, without each sector's tag and checksum."""
    return b"".join(sectors[at:at + SECTOR_CONTENT] for at in range(0, len(sectors), SECTOR))


def holding(state: Path, text: bytes) -> list[tuple[Path, int]]:
    """Where the log has this, each as a file and an offset."""
    found = ((path, content_of(path.read_bytes()).find(text))
             for path in state.glob("log/*/*.segment"))
    return [(path, at // SECTOR_CONTENT * SECTOR + at % SECTOR_CONTENT)
            for path, at in found if at >= 0]


def copies_made_by(lab: Lab, name: str) -> list[tuple[int, int]]:
    """Its transfers, each as the bytes fetched and the bytes in the checkpoint."""
    found = re.findall(r"(\d+) of its (\d+) bytes", lab.machine(name).log.read_text())
    return [(int(fetched), int(whole)) for fetched, whole in found]


def wait_for_checkpoints(lab: Lab, absent: str | None = None, timeout: float = 90) -> None:
    """Until every replica that answers has one newer than this call."""
    def present() -> list[Json]:
        return [each for each in lab.group()["replicas"]
                if each["reachable"] and each["name"] != absent]

    now = max(each["committed"] for each in present())
    wait_for(lambda: all(each["checkpoint"]["index"] > now for each in present()),
             "checkpoints", timeout)


def wait_until_trimmed(lab: Lab, absent: str | None = None) -> None:
    """Until the log no longer reaches back to this call."""
    # Checkpoints are at least an eighth of the log apart, and half of it is kept for laggards.
    for _ in range(6):
        wait_for_checkpoints(lab, absent)
