"""A stall must not stay in clients' retransmission timers, where it would lengthen the next
fault's pause. These tests read the client's own estimate, and time nothing."""

import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.servers import redis

STALL_S = 8

pytestmark = pytest.mark.timed


def timeout_s(connection):
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 12)
    return struct.unpack("8xI", info)[0] / 1e6


def store(connection, size):
    connection.sendall(b"*3\r\n$3\r\nSET\r\n$1\r\nv\r\n$%d\r\n%s\r\n" % (size, bytes(size)))
    assert connection.recv(5, socket.MSG_WAITALL) == b"+OK\r\n"


@pytest.mark.parametrize("fault", ["crashed majority", "frozen replicas", "frozen gateway"])
def test_a_stall_is_not_taken_for_a_round_trip(start_lab, data, fault):
    lab = start_lab(redis(data))
    clients = []
    for timestamps in (1, 0):
        lab.run("sh", "-c", f"echo {timestamps} > /proc/sys/net/ipv4/tcp_timestamps")
        for size in (10, 8000, 300_000):
            clients.append((lab.connect(6379, timeout=60), size, timestamps))
            store(clients[-1][0], size)

    strike, repair, machines = {
        "crashed majority": (lab.crash, lab.start, ["primary", "backup"]),
        "frozen replicas": (lab.pause, lab.resume, ["a", "b", "c"]),
        "frozen gateway": (lab.pause, lab.resume, ["g1"]),
    }[fault]
    strike(*machines)
    with ThreadPoolExecutor(len(clients)) as threads:
        requests = [threads.submit(store, connection, size) for connection, size, _ in clients]
        time.sleep(STALL_S)
        repair()
        for request in requests:
            request.result()

    for connection, size, timestamps in clients:
        with connection:
            # Without timestamps a client keeps its backoff until it has timed a new segment.
            if not timestamps:
                store(connection, 10)
            assert timeout_s(connection) < 1.2, (size, timestamps)
