"""Debian's Apache httpd, which by default sends a file by mapping 4 MiB of it at a time."""

import http.client
import os
import random
import tempfile
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness.mappings import apache, held_for_mappings
from ordeal import run_ordeal

MIB = 1 << 20
SIZE = 256 * MIB

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="Apache changes user")


@pytest.fixture
def folder():
    """Unlike pytest's own, it is open to the workers."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o755)
        (folder / "share").mkdir()
        yield folder


@pytest.mark.timed
def test_a_download_larger_than_its_memory_goes_on_through_crashes(start_lab, folder):
    pattern = random.Random(1).randbytes(MIB - 8)
    with (folder / "share/large").open("wb") as file:
        file.writelines(piece.to_bytes(8) + pattern for piece in range(SIZE // MIB))
    lab = start_lab(apache(folder / "share"), data=[folder / "share"],
                    set=['memory_limit="128 MiB"'])
    libraries = held_for_mappings(lab)
    client = http.client.HTTPConnection("server")
    client.sock = lab.connect(80, timeout=60)
    client.request("GET", "/large")
    reply = client.getresponse()
    pieces = iter(range(SIZE // MIB))

    def read(count):
        for _, piece in zip(range(count), pieces):
            assert reply.read(MIB) == piece.to_bytes(8) + pattern

    def check():
        assert held_for_mappings(lab) - libraries < 32 * MIB

    read(32)
    check()
    # The download moves only when asked, so that it outlasts the ordeal.
    run_ordeal(lab, SimpleNamespace(progress=lambda: read(32)), check)
    read(SIZE // MIB)
    assert reply.read() == b"" and reply.isclosed()
