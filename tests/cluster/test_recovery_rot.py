"""Stored blocks go bad unseen, on all three disks. Stock clients still read what they stored."""

import os
import random

import pytest
from harness.lab import wait_for
from harness.load import Load
from harness.recovery import copies_made_by, holding, replica, wait_for_checkpoints
from harness.servers import diod, redis
from recovery_scale import CONNECTIONS, SETTINGS

BLOCK = 4096
CONTENT = random.Random(1).randbytes(1000 * BLOCK)


@pytest.fixture
def server(data):
    (data / "archive").write_bytes(CONTENT)
    return diod(data)


def blocks_of(lab, name):
    return lab.machine(name).state_folder / "volume/files"


def offset_of(lab, name, block):
    return blocks_of(lab, name).read_bytes().index(CONTENT[block * BLOCK:][:BLOCK])


def spoil(lab, name, offset):
    with open(blocks_of(lab, name), "r+b") as file:
        os.pwrite(file.fileno(), b"rot", offset + 20)


def spoil_content(lab, name, *blocks):
    for block in blocks:
        spoil(lab, name, offset_of(lab, name, block))


def spoil_index(lab, name, first_block):
    """An index block ends with its children's addresses."""
    addresses = b"".join((offset_of(lab, name, first_block + i) // BLOCK).to_bytes(4, "little")
                         for i in range(4))
    spoil(lab, name, blocks_of(lab, name).read_bytes().index(addresses) // BLOCK * BLOCK)


def read_archive(lab, server):
    return lab.run("diodcat", "-s", lab.address, "-a", server.data, "archive", text=False).stdout


def scrubs(lab, figure):
    return [replica(lab, name)["scrub"][figure] for name in "abc"]


def test_the_scrub_runs_by_default(start_lab, data):
    lab = start_lab(diod(data))
    wait_for(lambda: all(scrubs(lab, "last_pass")), "a first pass")


@pytest.mark.timed
def test_the_scrub_mends_three_disks_with_no_replica_leaving(start_lab, server):
    lab = start_lab(server, set=[*SETTINGS, 'scrub_interval = "2s"'])
    with Load(lab, server, connections=CONNECTIONS) as load:
        wait_for_checkpoints(lab)
        copies = [copies_made_by(lab, name) for name in "abc"]
        for name, blocks in zip("abc", [(1, 2), (2, 3), (3, 1)]):
            spoil_content(lab, name, *blocks)
        wait_for(lambda: scrubs(lab, "mended_blocks") == [2, 2, 2], "mending")
        assert "a found 2 damaged block(s) on its disk, and has mended 2" in lab.understudy(
            "status").stdout
        assert read_archive(lab, server) == CONTENT
        assert [copies_made_by(lab, name) for name in "abc"] == copies
        load.finish().check()


def test_the_scrub_has_bad_index_blocks_rebuilt(start_lab, server):
    lab = start_lab(server, set=[*SETTINGS, 'scrub_interval = "2s"'])
    with Load(lab, server, connections=CONNECTIONS) as load:
        for number, name in enumerate("abc"):
            spoil_index(lab, name, 256 * number)
        wait_for(lambda: all("fails its checksum; rebuilding" in lab.machine(name).log.read_text()
                             for name in "abc"), "each to find its damage")
        lab.wait_ready()
        assert read_archive(lab, server) == CONTENT
        load.finish().check(max_pause_ms=30_000)


def test_a_block_that_is_bad_everywhere_is_reported_and_stops_nothing(start_lab, server):
    lab = start_lab(server, set=[*SETTINGS, 'scrub_interval = "2s"'])
    with Load(lab, server, connections=CONNECTIONS) as load:
        lab.pause("a", "b", "c")
        for name in "abc":
            spoil_content(lab, name, 7)
        lab.resume("a", "b", "c")
        wait_for(lambda: scrubs(lab, "damaged_blocks") == [1, 1, 1], "the damage to be found")
        wait_for_checkpoints(lab)
        lab.wait_ready()
        load.finish().check(max_pause_ms=30_000)


@pytest.mark.parametrize("marked", [False, True], ids=["serving", "marked"])
def test_three_replicas_that_meet_damage_at_once_mend_each_other(start_lab, server, marked):
    """While one still serves, another may copy it and borrow. Once all are marked, none can."""
    lab = start_lab(server, set=SETTINGS)
    with Load(lab, server, connections=CONNECTIONS) as load:
        wait_for(lambda: all(scrubs(lab, "last_pass")), "a first pass")
        wait_for_checkpoints(lab)
        # One request reads the first blocks on all three.
        for name, blocks in zip("abc", [(1, 2), (2, 3), (3, 1)]):
            spoil_content(lab, name, *blocks)
        spoil_index(lab, "a", 256)
        spoil_content(lab, "b", 300)
        spoil_content(lab, "c", 300)
        if marked:
            for name in lab.crash("a", "b", "c"):
                blocks_of(lab, name).with_name("damaged").write_text("rot")
            lab.start()
            lab.wait_ready()
        assert read_archive(lab, server) == CONTENT
        assert ("mended the checkpoint" if marked else "rebuilding") in lab.logs(lines=1000)
        lab.wait_ready()
        load.wait_until_flowing()
        load.finish().check(max_pause_ms=30_000)


@pytest.mark.timed
def test_an_empty_disk_is_rebuilt_from_two_that_have_rot(start_lab, server):
    lab = start_lab(server, set=SETTINGS)
    with Load(lab, server, connections=CONNECTIONS) as load:
        wait_for(lambda: all(scrubs(lab, "last_pass")), "a first pass")
        [victim] = lab.crash("backup")
        lab.wipe(victim)
        for number, name in enumerate(set("abc") - {victim}):
            spoil_content(lab, name, 500 + number)
        lab.start(victim)
        lab.wait_ready()
        assert read_archive(lab, server) == CONTENT
        load.finish().check()


@pytest.mark.parametrize("absent", ["", "c"], ids=["three", "two"])
def test_logs_that_rot_are_replaced_before_the_power_fails(start_lab, data, absent):
    lab = start_lab(redis(data), set=['scrub_interval = "2s"'])
    if absent:
        lab.crash(absent)
    present = [name for name in "abc" if name != absent]
    value = CONTENT[:32].hex().encode()

    def spoil_log(name):
        for segment, offset in holding(lab.machine(name).state_folder, value):
            with open(segment, "r+b") as file:
                return os.pwrite(file.fileno(), b"rot", offset)

    with lab.connect(6379, timeout=30) as connection:
        connection.sendall(b"SET key " + value + b"\r\n")
        assert connection.recv(5) == b"+OK\r\n"
        for name in present:
            wait_for(lambda: spoil_log(name), "the request to be stored")
        wait_for(lambda: all(replica(lab, name)["scrub"]["mended_blocks"] for name in present),
                 "mending")
        lab.crash(*present)
        lab.start()
        connection.sendall(b"GET key\r\n")
        assert connection.makefile("rb").read(69) == b"$64\r\n" + value
    assert "Its files are kept" not in lab.logs(lines=1000)
