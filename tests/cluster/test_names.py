"""The C library's resolver in the server, against a name server inside the lab."""

import os
import signal
import struct
import subprocess
import sys
from pathlib import Path

import pytest
from harness.lab import wait_for
from test_files import COMMAND, Server

CLIENT, ROUTER = "10.1.0.2", "10.1.0.1"
ADDRESS = "192.0.2.7"


class Names:
    def __init__(self, lab):
        self.server = Server(lab)
        script = Path(__file__).with_name("name_server.py")
        self.name_server = lab.spawn(sys.executable, script, CLIENT, stdout=subprocess.PIPE,
                                     text=True)
        assert self.next_query() == "ready"

    def use(self, *name_servers):
        """The server takes its scratch folder for a root, so the host's resolv.conf is unused."""
        self.server("__import__('encodings.idna'), os.makedirs('/tmp/resolver/etc')")
        self.server.write("/tmp/resolver/etc/nsswitch.conf", "hosts: dns\n")
        self.server.write("/tmp/resolver/etc/resolv.conf", "options timeout:20 attempts:1\n" +
                          "".join(f"nameserver {address}\n" for address in name_servers))
        assert self.server("os.chroot('/tmp/resolver')") is None

    def look_up(self, label):
        self.server.send(f"socket.gethostbyname('{label}.test.')")

    def next_query(self):
        return self.name_server.stdout.readline().strip()


@pytest.fixture
def names(start_lab):
    return Names(start_lab(COMMAND))


@pytest.mark.timed
def test_a_name_is_asked_for_once_and_a_truncated_reply_again_over_tcp(names):
    names.use(CLIENT)
    for label in ("plain", "large"):
        names.look_up(label)
        assert names.server.receive() == ADDRESS
    assert [names.next_query() for _ in range(3)] == ["udp plain", "udp large", "tcp large"]


def test_a_name_server_that_is_down_is_passed_over(names):
    names.use(ROUTER, CLIENT)
    names.look_up("plain")
    assert names.server.receive() == ADDRESS


def test_a_query_without_a_reply_fails_and_the_next_one_works(names):
    names.use(CLIENT)
    names.look_up("silent")
    assert names.server.receive() == "gaierror"
    names.look_up("plain")
    assert names.server.receive() == ADDRESS


def test_a_query_outlasts_a_moment_in_which_the_primary_is_stopped(names):
    names.use(CLIENT)
    nodes = names.server.lab.nodes()
    names.look_up("slow")
    assert names.next_query() == "udp slow"
    for node in nodes:
        os.kill(node.pid, signal.SIGSTOP)
        wait_for(lambda: ") T " in Path(f"/proc/{node.pid}/stat").read_text(), "the stop")
        os.kill(node.pid, signal.SIGCONT)
    assert names.server.receive() == ADDRESS


def test_a_new_primary_asks_again(names):
    names.use(CLIENT)
    names.look_up("slow")
    assert names.next_query() == "udp slow"
    names.server.lab.crash()
    assert names.server.receive() == ADDRESS


def test_a_late_reply_is_heard_behind_any_number_that_never_come(names):
    names.use(CLIENT)
    names.server.lab.run("nft", "add table ip t; add chain ip t in { type filter hook input "
                         "priority 0; }; add rule ip t in udp dport 53 drop", on="router")
    query = struct.pack("!6H5s2H", 7, 0x100, 1, 0, 0, 0, b"\3abc", 1, 1)
    for _ in range(5):
        names.server(f"sum(socket.socket(type=socket.SOCK_DGRAM).sendto({query}, ('{ROUTER}', 53))"
                     " for _ in range(1000))")
        names.look_up("plain")
        assert names.server.receive() == ADDRESS
    names.look_up("late")
    assert names.server.receive() == ADDRESS
