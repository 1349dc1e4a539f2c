"""A replica is rebuilt while a block is bad on the other two disks."""

import random
import subprocess
from pathlib import Path

import pytest
from harness.lab import wait_for
from harness.recovery import replica
from harness.servers import diod

BLOCK = 4096
CONTENT = random.Random(1).randbytes(600 * BLOCK)
BAD = 256 * BLOCK


def blocks_of(lab, name):
    return lab.machine(name).state_folder / "volume/files"


def content_at(stored, offset=BAD):
    return stored.index(CONTENT[offset:][:BLOCK])


def index_at(stored):
    """An index block ends with its children's addresses."""
    addresses = [content_at(stored, BAD + i * BLOCK) // BLOCK for i in range(4)]
    return stored.index(b"".join(address.to_bytes(4, "little") for address in addresses))


def spoil_two_and_rebuild_the_third(lab, find):
    wait_for(lambda: all(replica(lab, name)["scrub"]["last_pass"] for name in "abc"), "a scrub", 90)
    lab.crash("c")
    lab.wipe("c")
    for name in "ab":
        with open(blocks_of(lab, name), "r+b") as file:
            file.seek(find(file.read()))
            file.write(b"rot!")
    lab.start("c")
    lab.wait_ready(timeout=120)


@pytest.fixture
def server(data):
    (data / "archive").write_bytes(CONTENT)
    return diod(data)


def read_from_c(lab, server):
    while lab.primary() != "c":
        lab.understudy("switchover", "--to", "c", check=False)
    return lab.spawn("diodcat", "-s", lab.address, "-a", server.data, "archive",
                     stdout=subprocess.PIPE, stderr=subprocess.PIPE).communicate(timeout=120)


@pytest.mark.parametrize("find", [content_at, index_at])
def test_the_rebuilt_replica_gives_eio_for_what_is_lost(start_lab, server, find):
    lab = start_lab(server)
    spoil_two_and_rebuild_the_third(lab, find)
    content, error = read_from_c(lab, server)
    assert content == CONTENT[:BAD] and b"Input/output error" in error
    lab.wait_ready(timeout=120)
    assert "server diverged" not in lab.logs(lines=1000)


def test_a_library_is_mended_from_the_running_server(start_lab, server):
    [libc] = {word for word in Path("/proc/self/maps").read_text().split() if "/libc.so" in word}
    header = Path(libc).read_bytes()[:BLOCK]
    lab = start_lab(server)
    for name in "ab":
        lab.understudy("export", "--from", name, lab.folder / f"export-{name}")
    spoil_two_and_rebuild_the_third(lab, lambda stored: stored.index(header))
    wait_for(lambda: header in blocks_of(lab, "c").read_bytes(), "the block to be mended", 120)
    assert read_from_c(lab, server)[0] == CONTENT
    assert "server diverged" not in lab.logs(lines=1000)
