"""Output that no request asks for, and one long download, read by stock clients through faults.

The clients' path has a small MTU and loses single packets, so each takeover finds holes in flight.
"""

import hashlib
import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from .repository import SERVERS, Lab, wait_for
from .run import KINDS, Scene

SEED = 105
FAULTS = ["crash_primary", "freeze_primary", "crash_gateway_and_primary", "kill_server",
          "wipe_disk", "part_primary_from_backups", "crash_all_three", "crash_everything"]
SUBSCRIBERS = 5
PUBLISH = "return redis.call('PUBLISH', 'numbers', redis.call('INCR', 'n')..' '..ARGV[1])"
FILLER = "x" * 700
FILE_BYTES = 96 << 20

pytestmark = [
    pytest.mark.timed,
    pytest.mark.skipif(os.geteuid() != 0, reason="the audit needs root")]


@pytest.fixture
def lab(tmp_path):
    (tmp_path / "data").mkdir()
    with Lab(tmp_path / "lab") as made:
        yield made


def start(lab, server):
    lab.up(server.command, data=[server.data], gateways=2, client_mtu=1280, no_offload=True,
           set=['log_size = "64MiB"'])


def inject_faults(lab, progress):
    """`progress` returns a count, which must go on rising after each fault."""
    def wait_for_progress():
        before = progress()
        wait_for(lambda: progress() > before, "the clients to make progress")

    for number, kind in enumerate(FAULTS):
        lab.shape("client", loss_percent=1)
        wait_for_progress()
        scene = Scene(kind, lab, None, random.Random(f"{SEED} {number}"), wait_for_progress)
        KINDS[kind](scene)
        scene.repair()
    wait_for_progress()


def redis_cli(lab, output, *words):
    """Only its first connection counts: given a command, it ends when that connection does."""
    with open(output, "w") as file:
        return lab.spawn("stdbuf", "-oL", "redis-cli", "-h", lab.address, *words, stdout=file,
                         stderr=subprocess.STDOUT)


def test_subscribers_get_every_number_once_and_in_order(lab, tmp_path):
    start(lab, SERVERS["redis"](tmp_path / "data"))
    outputs = [tmp_path / f"subscriber{number}" for number in range(SUBSCRIBERS)]
    for output in outputs:
        redis_cli(lab, output, "SUBSCRIBE", "numbers")
        wait_for(output.read_text, "a subscription")
    blocked = redis_cli(lab, tmp_path / "blocked", "BLPOP", "queue", 0)
    publisher = redis_cli(lab, tmp_path / "publisher", "-r", -1, "-i", 0.002,
                          "EVAL", PUBLISH, 0, FILLER)

    inject_faults(lab, lambda: min(output.stat().st_size for output in outputs))

    assert publisher.poll() is None and blocked.poll() is None
    publisher.terminate()
    publisher.wait()
    lab.run("redis-cli", "-h", lab.address, "PUBLISH", "numbers", "end")
    lab.run("redis-cli", "-h", lab.address, "RPUSH", "queue", "woken")
    assert blocked.wait(30) == 0
    assert (tmp_path / "blocked").read_text() == "queue\nwoken\n"
    replies = (tmp_path / "publisher").read_text().split()
    assert set(replies) == {str(SUBSCRIBERS)}
    count = int(lab.run("redis-cli", "-h", lab.address, "GET", "n").stdout)
    assert count - len(replies) in (0, 1)  # It may have been stopped with one request under way.
    messages = [*(f"{number} {FILLER}" for number in range(1, count + 1)), "end"]
    expected = ["subscribe", "numbers", "1",
                *(line for message in messages for line in ("message", "numbers", message))]
    for output in outputs:
        wait_for(lambda: output.read_text().endswith("end\n"), "the last message")
        assert output.read_text().splitlines() == expected
    print(f"{count} messages to each of {SUBSCRIBERS} subscribers")


def test_one_download_keeps_its_checksum(lab, tmp_path):
    server, content = SERVERS["diod"](tmp_path / "data"), random.Random(SEED).randbytes(FILE_BYTES)
    (server.data / "file").write_bytes(content)
    start(lab, server)
    client = lab.spawn("diodcat", "-s", lab.address, "-a", server.data, "file",
                       stdout=subprocess.PIPE)
    received, hurry = bytearray(), threading.Event()

    def read():
        while data := client.stdout.read1(1 << 14):
            received.extend(data)
            if not hurry.is_set():
                time.sleep(0.015)  # So that the download outlasts the faults.

    with ThreadPoolExecutor() as pool:
        reading = pool.submit(read)
        try:
            inject_faults(lab, lambda: len(received) >> 18)  # More than the client can buffer.
            during_faults = len(received)
            hurry.set()
            reading.result(60)
            assert client.wait(10) == 0
        finally:
            client.kill()
    assert hashlib.sha256(received).digest() == hashlib.sha256(content).digest()
    print(f"{during_faults >> 20} of {FILE_BYTES >> 20} MiB came during the faults")
