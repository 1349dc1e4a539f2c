"""What clients leave unread counts as the server's memory, so it must stay well within that."""

import socket

from evaluator import evaluate
from harness.lab import wait_for
from test_limits import MIB, Machines

# Each client but the first is sent 4 MiB, so that its buffer grows, and then all that fits.
SERVER = """
import socket, threading
listener = socket.create_server(("", 7000))
kept, unread = [], []
def answer(client):
    for line in client.makefile():
        client.sendall(f"{eval(line)}\\n".encode())
threading.Thread(target=answer, args=[listener.accept()[0]]).start()
while True:
    kept.append(client := listener.accept()[0])
    client.sendall(bytes(4 << 20))
    client.recv(1)
    unread.append(client.send(bytes(4 << 20), socket.MSG_DONTWAIT))
"""
CLIENTS = 24


def test_output_that_is_never_read_takes_a_quarter_of_the_memory_limit(start_lab, tmp_path):
    machines = Machines(tmp_path)
    for name in "abc":
        machines.set(name, mebibytes=256)
    lab = start_lab(["/usr/bin/python3", "-c", SERVER], program=machines.program)
    session = lab.connect(7000, timeout=60)
    assert evaluate(session, "len(kept)") == "0"
    idlers = []
    for _ in range(CLIENTS):
        idlers.append(idler := lab.connect(7000, timeout=60))
        idler.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        assert len(idler.makefile("rb").read(4 * MIB)) == 4 * MIB
        idler.sendall(b"x")
    wait_for(lambda: evaluate(session, "len(unread)") == str(CLIENTS), "all clients' output")
    assert 16 * MIB < int(evaluate(session, "sum(unread)")) < 48 * MIB
