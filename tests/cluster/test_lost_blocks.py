"""A block that is bad on all three disks gives the server EIO, and no other block does."""

import random
import shutil
import subprocess

import pytest
from harness.lab import wait_for
from harness.recovery import replica
from harness.servers import diod

BLOCK = 4096
CONTENT = random.Random(1).randbytes(100 * BLOCK)
BAD = 40 * BLOCK
# One thread, which never parks. It answers each offset with a byte of the file, or with the errno.
LONE_SERVER = """
import os, socket, sys
file = os.open(sys.argv[1], os.O_RDONLY)
listener = socket.create_server(("", 7000))
client = listener.accept()[0]
for line in client.makefile():
    try:
        client.send(b"+" + os.pread(file, 1, int(line)))
    except OSError as error:
        client.send(b"-" + bytes([error.errno]))
"""


def swap(lab, names, old, new):
    for name in names:
        with open(lab.machine(name).state_folder / "volume/files", "r+b") as file:
            file.seek(file.read().index(old))
            file.write(new)


def spoil(lab, names):
    wait_for(lambda: all(replica(lab, name)["scrub"]["last_pass"] for name in "abc"), "a scrub", 90)
    swap(lab, names, CONTENT[BAD:][:32], CONTENT[BAD:][:32][::-1])


def heal(lab, names):
    swap(lab, names, CONTENT[BAD:][:32][::-1], CONTENT[BAD:][:32])


@pytest.fixture
def server(data):
    (data / "archive").write_bytes(CONTENT)
    (data / "other").write_bytes(b"sound")
    return diod(data)


def start_reading(lab, server, name="archive"):
    return lab.spawn("diodcat", "-s", lab.address, "-a", server.data, name,
                     stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def read(lab, server, name="archive"):
    return start_reading(lab, server, name).communicate(timeout=120)


def test_a_lost_block_gives_eio_until_it_turns_up_again(start_lab, server):
    lab = start_lab(server)
    spoil(lab, "abc")
    content, error = read(lab, server)
    assert content == CONTENT[:BAD] and b"Input/output error" in error
    assert "archive is damaged on every replica" in lab.understudy("status", check=False).stdout
    lab.wait_ready()
    heal(lab, "abc")
    wait_for(lambda: read(lab, server)[0] == CONTENT, "the block to be found", 120)
    assert "server diverged" not in lab.logs(lines=1000)


def test_replacing_a_file_ends_damage_that_nothing_has_read(start_lab, server):
    lab = start_lab(server, set=['scrub_interval = "2s"'])

    def damaged():
        for name in "abc":  # Each takes a checkpoint for it.
            shutil.rmtree(lab.folder / "export", ignore_errors=True)
            lab.understudy("export", lab.folder / "export", "--from", name, "--path",
                           server.data / "other", check=False)
        return [replica(lab, name).get("scrub", {}).get("damaged_blocks") for name in "abc"]

    spoil(lab, "abc")
    wait_for(lambda: damaged() == [1, 1, 1], "the scrub", 120)
    lab.understudy("exec", "--", "sh", "-c", f"echo new > {server.data}/archive")
    wait_for(lambda: damaged() == [0, 0, 0], "the damage to go", 120)
    assert read(lab, server)[0] == b"new\n"


def test_a_read_waits_for_the_only_replica_that_has_the_block(start_lab, server):
    lab = start_lab(server)
    spoil(lab, "ab")
    lab.crash("c")
    lab.primary()
    reader = start_reading(lab, server)
    wait_for(lambda: "damaged on every replica in reach" in lab.logs(lines=1000), "the wait", 120)
    assert read(lab, server, "other")[0] == b"sound"
    lab.start("c")
    assert reader.communicate(timeout=120)[0] == CONTENT


def test_a_server_that_does_not_park_keeps_its_connection(start_lab, server):
    lab = start_lab(["python3", "-c", LONE_SERVER, server.data / "archive"], data=server.data)
    spoil(lab, "abc")
    with lab.connect(7000, timeout=120) as connection:
        def ask(offset):
            connection.sendall(b"%d\n" % offset)
            return connection.recv(2)

        for _ in range(2):
            assert ask(BAD) == b"-\x05"
            assert ask(BAD - 1) == b"+" + CONTENT[BAD - 1:BAD]
            lab.wait_ready()
            lab.start(*lab.crash("a", "b", "c"))
    assert "server diverged" not in lab.logs(lines=1000)
