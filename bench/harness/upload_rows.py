"""The rows of bench/table about large copies to Samba, beside small saves."""

from __future__ import annotations

import os
import statistics
import subprocess
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from .lab import Lab
from .measure import Bench, Line
from .shares import NO_IO_THREADS, samba, smbclient

UPLOADERS = 2
FILE_BYTES = 256 << 20
FILES = 3  # For each uploader. All of them stay.
SAVE_BYTES = 16 << 10


def upload_beside_saves(lab: Lab, source: Path, protection: str) -> tuple[float, list[float]]:
    """Returns the uploads' MB/s, and each save's milliseconds."""
    from .samba import Client  # No other row needs impacket.

    saver = Client(lab, 0)
    names = [[f"big{who}-{which}" for which in range(FILES)] for who in range(UPLOADERS)]
    start = time.monotonic()
    uploads = [lab.spawn(*smbclient(";".join(f"put {source} {name}" for name in own)),
                         f"--client-protection={protection}", stderr=subprocess.DEVNULL)
               for own in names]
    saves = []
    while any(upload.poll() is None for upload in uploads):
        saves.append(1000 * saver.save(SAVE_BYTES))
    rate = UPLOADERS * FILES * FILE_BYTES / (time.monotonic() - start) / 1e6
    copy = source.with_name("copy")
    for name in sum(names, []):
        lab.run(*smbclient(f"get {name} {copy}"))
        assert copy.read_bytes() == source.read_bytes(), f"{name} differs from what was sent"
        copy.unlink()
    return rate, saves


def samba_uploads(bench: Bench, settings: str = "") -> Iterator[Line]:
    make_server = partial(samba, settings=f"{NO_IO_THREADS}\n{settings}")
    for protection, kind in (("sign", "signed"), ("encrypt", "encrypted")):
        for bare in [False, True][:1 + bench.with_bare]:
            with bench.lab(make_server, bare) as (lab, server):
                source = server.data.with_name("source")
                source.write_bytes(os.urandom(FILE_BYTES))
                rate, saves = upload_beside_saves(lab, source, protection)
            p99 = statistics.quantiles(saves, n=100, method="inclusive")[-1]
            yield Line(bench.titled(f"{UPLOADERS} {kind} uploads beside small flushed saves"
                                    f"{settings and f', with `{settings}`'}{', bare' * bare}"),
                       f"{rate:.0f} MB/s; saves p50 {statistics.median(saves):.1f} ms, "
                       f"p99 {p99:.1f}, worst {max(saves):.1f}",
                       "500 MB/s; p99 30 ms", None if bare else rate >= 500 and p99 <= 30)


def samba_uploads_in_small_writes(bench: Bench) -> Iterator[Line]:
    """smbd makes no call while it checks or decrypts one write, so each holds the saves up."""
    return samba_uploads(bench, "smb2 max write = 1048576")
