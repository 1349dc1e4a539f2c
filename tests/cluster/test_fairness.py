"""Light clients beside costly ones. The tests count the server's work, and time nothing."""

import os
import signal
import threading
from contextlib import suppress

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.servers import redis

SORT = b"SORT list LIMIT 0 1\r\nINCR done\r\n"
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

BACKGROUND_JOB = """
import hashlib, threading, time
steps, block = [], bytes(30_000_000)
def work():
    while True:
        steps.append(hashlib.md5(block))
        time.sleep(0.001)
threading.Thread(target=work).start()
"""


# A script reads the clock, so Redis runs out of its share in the middle of one.
@pytest.mark.parametrize("command, count", [
    pytest.param(SORT, 200_000, id="sorts"),
    pytest.param(SLOW_SCRIPT, 20_000, id="scripts")])
def test_a_light_client_overtakes_a_long_pipeline_also_under_a_new_primary(
        start_lab, data, command, count):
    lab = start_lab(redis(data))
    lab.run("redis-cli", "-h", "server", "rpush", "list", *(n * 37 % 900 for n in range(1000)))
    with lab.connect(6379, timeout=300) as greedy, lab.connect(6379, timeout=300) as light:
        def send():
            with suppress(OSError):
                greedy.sendall(command * count)

        def overtake():
            for _ in range(30):
                light.sendall(b"INCRBY done 0\r\n")
                assert int(light.recv(100)[1:]) < count / 2

        threading.Thread(target=send, daemon=True).start()
        replies = (line for line in greedy.makefile("rb") if line.startswith(b":"))
        assert next(replies) == b":1\r\n"
        overtake()
        lab.crash()
        overtake()
        for number in range(2, 100):
            assert next(replies) == b":%d\r\n" % number


@pytest.mark.parametrize("way", ["peek", "size", "end"])
def test_a_server_may_wait_for_a_whole_message_before_it_reads_any(start_lab, way):
    lab = start_lab(["/usr/bin/python3", "-c", WAITS_FOR_ALL, way])
    with lab.connect(7000, timeout=120) as client:
        client.sendall(bytes(100_000))
        if way == "end":
            client.shutdown(1)
        assert client.recv(100) == b"100000"


def test_clients_take_turns_with_a_background_job_while_a_backup_lags(start_lab):
    lab = start_lab(EVALUATOR)
    laggard = lab.backups()[0]
    with lab.connect(7000, timeout=300) as client:
        evaluate(client, f"exec({BACKGROUND_JOB!r}, globals())")
        for process in lab.machine(laggard).processes()[1:]:
            os.kill(process, signal.SIGSTOP)
        wait_for(lambda: any(each.get("lag_ms", 0) > 4500 for each in lab.group()["replicas"]),
                 "the backup to lag")
        before = int(evaluate(client, "len(steps)"))
        assert int(evaluate(client, "len(steps)" + " " * 50_000)) < before + 100
