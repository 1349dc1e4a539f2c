"""What a server's workers see when they wait for clients, or for each other."""

import pytest
from evaluator import EVALUATOR, evaluate

WORKERS = 6

# Each worker serves one session, for ever.
EXCLUSIVE = f"""
import os, select, signal, socket
listener = socket.create_server(("", 7000))
for _ in range({WORKERS - 1}):
    if os.fork() == 0:
        break
waiting = select.epoll()
waiting.register(listener, select.EPOLLIN | select.EPOLLEXCLUSIVE)
waiting.poll()
client = listener.accept()[0]
client.sendall(b"hello")
signal.pause()
"""


def test_clients_that_come_together_each_wake_an_exclusive_worker(start_lab):
    lab = start_lab(["/usr/bin/python3", "-c", EXCLUSIVE])
    clients = [lab.client_socket() for _ in range(WORKERS)]
    for client in clients:
        client.setblocking(False)
        client.connect_ex((lab.address, 7000))
    for client in clients:
        client.settimeout(20)
        assert client.recv(5) == b"hello"


class NoLocks(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=NoLocks, reason="journal/bugs/pipes-cannot-be-locked.md")
def test_a_pipe_can_be_locked(start_lab):
    lab = start_lab(EVALUATOR)
    lock = "__import__('ctypes').CDLL(None).flock(os.pipe()[1], 2)"
    result = evaluate(lab.connect(7000, timeout=60), lock)
    if result == "-1":
        raise NoLocks
    assert result == "0"
