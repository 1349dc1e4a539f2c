"""Light clients beside costly ones. The tests count the server's work, and time nothing."""

import threading
from contextlib import suppress

import pytest
from harness.servers import redis

SLOW_SCRIPT = b"""EVAL "for i = 1, 2e6 do end return redis.call('incr', 'done')" 0\r\n"""

WAITS_FOR_ALL = """
import fcntl, select, socket, sys, termios, time
client = socket.create_server(("", 7000)).accept()[0]
ends = select.poll()
ends.register(client, select.POLLRDHUP)
has_all = {
    "peek": lambda: len(client.recv(100_000, socket.MSG_PEEK)) == 100_000,
    "size": lambda: fcntl.ioctl(client, termios.FIONREAD, bytes(4)) == b"\\xa0\\x86\\x01\\x00",
    "end": lambda: ends.poll(),
}[sys.argv[1]]
while not has_all():
    time.sleep(0.001)
client.sendall(b"%d" % len(client.recv(200_000)))
time.sleep(1000)
"""


def test_a_light_client_overtakes_a_long_pipeline_also_under_a_new_primary(start_lab, data):
    lab = start_lab(redis(data))
    scripts = 20_000
    with lab.connect(6379, timeout=300) as greedy, lab.connect(6379, timeout=300) as light:
        def send():
            with suppress(OSError):
                greedy.sendall(SLOW_SCRIPT * scripts)

        def overtake():
            for _ in range(30):
                light.sendall(b"INCRBY done 0\r\n")
                assert int(light.recv(100)[1:]) < scripts / 2

        threading.Thread(target=send, daemon=True).start()
        replies = greedy.makefile("rb")
        assert replies.readline() == b":1\r\n"
        overtake()
        lab.crash()
        overtake()
        for number in range(2, 100):
            assert replies.readline() == b":%d\r\n" % number


@pytest.mark.parametrize("way", ["peek", "size", "end"])
def test_a_server_may_wait_for_a_whole_message_before_it_reads_any(start_lab, way):
    lab = start_lab(["/usr/bin/python3", "-c", WAITS_FOR_ALL, way])
    with lab.connect(7000, timeout=120) as client:
        client.sendall(bytes(100_000))
        if way == "end":
            client.shutdown(1)
        assert client.recv(100) == b"100000"
