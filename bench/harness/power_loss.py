"""Has a lab's disk lose what was not synced, and all that was cached. Needs root."""

from __future__ import annotations

import fcntl
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .lab import Lab

LOOP_MAJOR = 7
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587d, 2


@contextmanager
def open_disk(lab_root: Path, point: Path) -> Iterator[int]:
    """`lab_root` leads to the lab's own mounts."""
    way = lab_root / point.relative_to("/")
    disk = os.open(way, os.O_RDONLY)
    try:
        # On the bare mount point, a freeze or a shutdown would stop the host's own file system.
        device = os.fstat(disk).st_dev
        if os.major(device) != LOOP_MAJOR or device == way.parent.stat().st_dev:
            raise OSError(f"no disk is mounted on {point}")
        yield disk
    finally:
        os.close(disk)


def refuse_writes(lab_root: Path, point: Path) -> None:
    """Also those that are stuck or unsynced, until it is mounted again."""
    with open_disk(lab_root, point) as disk:
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))


def unmount(lab: Lab, point: Path) -> None:
    """Killed processes may take a moment to let go of their files."""
    lab.run("sh", "-c", 'for _ in $(seq 100); do umount "$1" && exit; sleep 0.05; done; exit 1',
            "sh", point, on="router")
