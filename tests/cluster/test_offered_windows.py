"""A window that was offered is honoured, however much input is unread by then."""

import fcntl
import socket
import struct
import termios
import time
from contextlib import ExitStack, suppress

from test_limits import Machines

MIB = 2**20
CLIENTS = 80
ROUNDING = 127  # Of a scaled window.
READS_THEN_RESTS = ["/usr/bin/python3", "-c", f"""
import socket, time
listener = socket.create_server(("", 7000))
clients = []
for _ in range({CLIENTS}):
    clients.append(listener.accept()[0])
    clients[-1].recv(5 << 20, socket.MSG_WAITALL)
    clients[-1].send(b"!")
time.sleep(1000)
"""]
NEVER_READS = """
import socket, time
listener = socket.create_server(("", 7000), backlog=1024)
clients = [listener.accept()[0] for _ in range(900)]
for client in clients:
    client.send(b"!")
time.sleep(1000)
"""


def offered(client):
    """The kernel's tcpi_snd_wnd."""
    info = client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 232)
    return struct.unpack_from("I", info, 228)[0]


def upload(client, size, patience):
    """Returns whether all of it was acknowledged."""
    client.settimeout(patience)
    deadline = time.monotonic() + patience
    with suppress(socket.timeout):
        client.sendall(bytes(size))
        while time.monotonic() < deadline:
            if struct.unpack("i", fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4))) == (0,):
                return True
            time.sleep(0.01)
    return False


def test_a_window_that_was_offered_is_honoured(start_lab):
    lab = start_lab(READS_THEN_RESTS)
    with ExitStack() as stack:
        clients = []
        for _ in range(CLIENTS):
            clients.append(stack.enter_context(lab.connect(7000, timeout=60)))
            clients[-1].sendall(bytes(5 * MIB))
            assert clients[-1].recv(1) == b"!"
        windows = [offered(client) for client in clients]
        assert sum(windows) > CLIENTS * MIB
        for client, window in zip(clients, windows):
            assert upload(client, window - ROUNDING, 30)


def test_clients_that_connect_first_and_then_fill_their_buffers_fit_in_memory(
        start_lab, tmp_path):
    machines = Machines(tmp_path)
    for name in "abc":
        machines.set(name, mebibytes=192)
    lab = start_lab(["/usr/bin/python3", "-c", NEVER_READS], program=machines.program)
    with ExitStack() as stack:
        clients = [stack.enter_context(lab.connect(7000, timeout=60)) for _ in range(900)]
        for client in clients:
            assert client.recv(1) == b"!"
        for client in clients:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, MIB)
            client.send(bytes(128 << 10), socket.MSG_DONTWAIT)
        for _ in range(60):
            time.sleep(0.5)
            for replica in lab.group()["replicas"]:
                if used := replica.get("memory_used"):
                    limit = replica["limits"]["memory"]
                    assert used < limit
