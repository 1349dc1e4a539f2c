"""The locks of an NFSv3 client that has crashed, with the manual's recipe."""

import struct
import sys

import pytest
from harness.lab import UNDERSTUDY, LabError, wait_for
from share_recipes import blocks, start_ganesha
from test_known_issues import missed_by, still_open

MOUNT, NFS, LOCKS = (20048, 100005, 3), (2049, 100003, 3), (32803, 100021, 4)  # Port first.
GRANTED, DENIED = 0, 1
CLIENT = "10.1.0.2"


def words(*numbers):
    return struct.pack(f"!{len(numbers)}I", *numbers)


def opaque(data):
    return words(len(data)) + data + bytes(-len(data) % 4)


def message(program, version, procedure, arguments):
    user = words(0) + opaque(b"desk") + words(7, 7, 0)
    return words(1, 0, 2, program, version, procedure, 1) + opaque(user) + words(0, 0) + arguments


def call(lab, service, procedure, arguments):
    with lab.connect(service[0], timeout=120) as server, server.makefile("rb") as answers:
        sent = message(*service[1:], procedure, arguments)
        server.sendall(words(1 << 31 | len(sent)) + sent)
        return answers.read(int.from_bytes(answers.read(4), "big") & ~(1 << 31))[24:]


def handle_in(answer):
    status, size = struct.unpack_from("!II", answer)
    assert status == 0
    return opaque(answer[8:8 + size])


def lock(lab, file, owner):
    whole = opaque(b"desk") + file + opaque(b"%d" % owner) + words(owner, 0, 0, 0, 0)
    answer = call(lab, LOCKS, 2, opaque(b"") + words(0, 1) + whole + words(0, 3))
    return int.from_bytes(answer[4:8], "big")


@pytest.fixture
def locked(scratch_host):
    group, first_line, _ = blocks("NFSv3")
    first_line += "NFSV4 { Graceless = true; }\n"
    lab = start_ganesha(scratch_host, lambda text: first_line + text.partition("\n")[2], group)
    lab.understudy("exec", "--", "install", "-m", 666, "/dev/null", "/srv/share/file")
    wait_for(lambda: lab.run("nfs-ls", "nfs://server/share?version=4",
                             check=False).returncode == 0, "the export", 120)
    top = handle_in(call(lab, MOUNT, 1, opaque(b"/srv/share")))
    file = handle_in(call(lab, NFS, 3, top + opaque(b"file")))
    assert (lock(lab, file, 1), lock(lab, file, 2)) == (GRANTED, DENIED)
    return lab, file


def test_the_manuals_command_frees_one_clients_locks(locked):
    lab, file = locked
    [command] = blocks("Freeing an NFSv3 client's locks")
    for address, answer in (("10.1.0.99", DENIED), (CLIENT, GRANTED)):
        lab.run("sh", "-ec", f"PATH={UNDERSTUDY.parent}:$PATH\n"
                + command.replace("10.1.0.7", address), on="router")
        assert lock(lab, file, 2) == answer


@still_open("nfs3-lock-outlives-its-clients-reboot")
def test_a_clients_own_notice_frees_its_locks(locked):
    lab, file = locked
    notice = message(100024, 1, 6, opaque(CLIENT.encode()) + words(5))
    lab.run(sys.executable, "-c", "import socket; socket.socket(type=socket.SOCK_DGRAM)"
                                  f".sendto({notice!r}, ('server', 662))")
    with missed_by(LabError):
        wait_for(lambda: lock(lab, file, 2) == GRANTED, "the lock", 5)
