"""Debian's memcached, with four worker threads."""

import random

import pytest
from harness.recovery import wait_for_checkpoints
from ordeal import Load, run_ordeal
from pymemcache.client.base import Client
from recovery_scale import SETTINGS


def client_of(lab):
    """One connection. A client that lost it would fail to find the host by this name."""
    client = Client(("server.invalid", 11211), default_noreply=False)
    client.sock = lab.connect(11211, timeout=30)
    return client


def rewriter(client, key, counted):
    """A step that replaces its value only if nobody else has, and counts itself."""
    chance = random.Random(key)
    last = [b""]
    client.set(key, b"")

    def step():
        value, token = client.gets(key)
        assert value == last[0]
        last[0] = chance.randbytes(chance.choice([10, 2000, 200_000]))
        assert client.cas(key, last[0], token)
        counted.append(client.incr("counter", 1))

    return step


@pytest.mark.timed
def test_values_counters_and_half_sent_commands_survive(start_lab):
    lab = start_lab(["/usr/bin/memcached", "-u", "nobody", "-t", "4", "-m", "256"], set=SETTINGS)
    observer = client_of(lab)
    observer.set("counter", b"0")
    assert observer.stats()[b"threads"] == 4
    halfway = [lab.connect(11211, timeout=30) for _ in range(40)]
    for number, connection in enumerate(halfway):
        connection.sendall(b"set half%d 0 0 3\r\na" % number)
    rest = [b"b", b"c\r\n"]

    def check():
        assert observer.get("half0") is None
        part = rest.pop(0)
        for connection in halfway:
            connection.sendall(part)

    counted = []
    with Load([rewriter(client_of(lab), f"key{number}", counted) for number in range(8)]) as load:
        wait_for_checkpoints(lab)
        run_ordeal(lab, load, check)
    assert sorted(counted) == list(range(1, int(observer.get("counter")) + 1))
    for number, connection in enumerate(halfway):
        assert connection.recv(100) == b"STORED\r\n"
        assert observer.get(f"half{number}") == b"abc"
