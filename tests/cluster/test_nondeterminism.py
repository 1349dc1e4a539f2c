"""A server that the runtime cannot make deterministic may stall, but must never contradict
itself."""

import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.lab import wait_for
from harness.recovery import holding, replica
from misbehaving import misbehaving_server, needs_rdrand

REPLY_SIZE = 8 * 32768

pytestmark = [pytest.mark.timed, needs_rdrand]


class Drawer:
    """Checks each byte as it comes, so that a reply cut short is checked too."""

    def __init__(self, lab):
        self.connection = lab.client_socket()
        # A small window keeps most of a reply unsent, for another replica to finish.
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        self.connection.settimeout(30)
        self.connection.connect((lab.address, 7000))
        self.last, self.reply = bytes(8), b""

    def read(self, size):
        if not self.reply:
            self.connection.send(b"?")
        while len(self.reply) < size:
            piece = self.connection.recv(size - len(self.reply))
            if not piece:
                raise ConnectionResetError
            self.reply += piece
            expected = self.last + self.reply[8:16] * (REPLY_SIZE // 8)
            assert expected.startswith(self.reply), "the server contradicted itself"
        if size == REPLY_SIZE:
            self.last, self.reply = self.reply[-8:], b""


@pytest.mark.parametrize("wait_for_rebuild", [False, True], ids=["at once", "after a rebuild"])
def test_a_server_that_runs_rdrand_is_named_and_never_contradicts_itself(
        start_lab, tmp_path, wait_for_rebuild):
    lab = start_lab(misbehaving_server(tmp_path, "send-rdrand"))
    drawers = [Drawer(lab) for _ in range(4)]
    for drawer in drawers:
        drawer.read(REPLY_SIZE)
    wait_for(lambda: "not deterministic" in lab.understudy("status", check=False).stdout,
             "status to name the fault")
    for drawer in drawers:
        drawer.read(1000)

    if wait_for_rebuild:
        lab.wait_ready()
    lab.crash("primary")
    if wait_for_rebuild:
        for drawer in drawers:
            drawer.read(REPLY_SIZE)

    deadline = time.monotonic() + 4
    for drawer in drawers:
        drawer.connection.settimeout(max(0.1, deadline - time.monotonic()))
        try:
            for _ in range(3):
                drawer.read(REPLY_SIZE)
        except (TimeoutError, ConnectionResetError):
            continue  # No surviving copy can go on from what this client has seen.


def lose_the_only_good_copy(lab, drawer):
    # The backups' copies draw their own number only when there is no primary to be rebuilt from.
    copies = [pid for name in lab.backups() for pid in lab.machine(name).processes()[1:]]
    for pid in copies:
        os.kill(pid, signal.SIGSTOP)
    drawer.read(REPLY_SIZE)
    lab.crash("primary")
    for pid in copies:
        os.kill(pid, signal.SIGCONT)


def test_a_forced_restart_resets_clients_that_only_listen(start_lab, tmp_path):
    lab = start_lab(misbehaving_server(tmp_path, "send-rdrand"))
    idle, drawer = Drawer(lab), Drawer(lab)
    lose_the_only_good_copy(lab, drawer)
    wait_for(lambda: "restart --force" in lab.understudy("status", check=False).stdout,
             "the group to stall")

    wait_for(lambda: lab.understudy("restart", "--force", check=False).returncode == 0,
             "the new primary to have run the whole log")
    for client in (idle, drawer):
        client.connection.settimeout(5)
        with pytest.raises(ConnectionResetError):
            client.connection.recv(1)
    Drawer(lab).read(REPLY_SIZE)


def test_a_forced_restart_is_still_forced_after_a_failover(start_lab, tmp_path):
    lab = start_lab(misbehaving_server(tmp_path, "send-rdrand"))
    drawer = Drawer(lab)
    output = lab.machine(lab.primary()).state_folder / "logs" / "output.log"
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(lab.understudy, "restart", "--force", "--timeout", 30)
        wait_for(lambda: output.exists() and "staying" in output.read_text(), "SIGTERM")
        lose_the_only_good_copy(lab, drawer)
        restart.result()
    Drawer(lab).read(REPLY_SIZE)
    assert replica(lab, lab.primary())["server"]["starts"] == 2


def test_an_export_must_match_stored_digests_not_yet_logged(start_lab, tmp_path, data):
    lab = start_lab(misbehaving_server(tmp_path, "send-rdrand"), data=data)
    drawer = Drawer(lab)
    primary, backups = lab.primary(), lab.backups()
    state = lab.machine(backups[0]).state_folder

    def executed():
        return replica(lab, backups[0])["executed"]

    # The primary logs requests and no digests, and cannot hand over.
    for name in backups:
        done = lab.understudy("drain", name, check=False)
        assert f'"{name}" is drained' in done.stdout + done.stderr
    for pid in lab.machine(primary).processes()[1:]:
        os.kill(pid, signal.SIGSTOP)
    for _ in range(4):
        before = executed()
        drawer.connection.send(b"?")
        wait_for(lambda: executed() > before, "the request to be run")
    drawer.connection.send(b"last")
    wait_for(lambda: holding(state, b"last"), "their digests to be stored with a later entry")
    lab.crash(*backups, primary)

    done = lab.understudy("export", tmp_path / "out", "--state", state, check=False)
    assert done.returncode == 1 and "the server diverged" in done.stderr
