"""What a disk can do by itself, for three writers like the replicas' logs."""

from __future__ import annotations

import mmap
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

WRITERS = 3
FILE_BYTES = 2**30


class Writing(NamedTuple):
    mb_per_second: float
    longest_ms: float


def write_durably(folder: Path, seconds: float, size: int, mb_per_second: float) -> Writing:
    piece = mmap.mmap(-1, size)
    piece.write(os.urandom(size))
    written, longest = 0, 0.0
    with tempfile.NamedTemporaryFile(dir=folder) as file:
        os.posix_fallocate(file.fileno(), 0, FILE_BYTES)
        direct = os.open(file.name, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
        start = time.monotonic()
        while (began := time.monotonic()) < start + seconds:
            written += os.pwrite(direct, piece, written % FILE_BYTES)
            longest = max(longest, time.monotonic() - began)
            time.sleep(max(0.0, start + written / mb_per_second / 1e6 - time.monotonic()))
        os.close(direct)
    return Writing(written / seconds / 1e6, 1000 * longest)


def write_together(folder: Path, seconds: float, size: int, mb_per_second: float) -> Writing:
    with ProcessPoolExecutor(WRITERS) as pool:
        rates, waits = zip(*pool.map(partial(write_durably, folder, seconds, size),
                                     [mb_per_second / WRITERS] * WRITERS))
    return Writing(sum(rates), max(waits))


def megabytes_written(folder: Path) -> float:
    """By anyone, to the device that holds the folder."""
    device = folder.stat().st_dev
    counts = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text()
    return int(counts.split()[6]) * 512 / 1e6
