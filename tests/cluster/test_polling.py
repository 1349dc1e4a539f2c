"""With `poll`, the threads on a request's path stay awake while there is traffic, and only then.

Beside busy programs they sleep all the same, so the first test needs idle cores.
"""

import os
import signal
import time
from pathlib import Path

import pytest
from harness.lab import wait_for
from harness.load import Load
from harness.servers import redis


def threads_on_the_path(lab):
    """The gateway's relay, and each replica's main thread and server."""
    found = []
    for node in lab.nodes():
        if node.kind == "gateway":
            found.append([task for task in Path(f"/proc/{node.pid}/task").iterdir()
                          if (task / "comm").read_text() == "relay\n"])
        else:
            main, *runtime = (Path(f"/proc/{pid}") for pid in node.processes())
            found += [[main], runtime]
    assert len(found) == 7
    return found


def awake(threads, client=None):
    """How many are seldom seen asleep, beside a client that is mostly silent."""
    def runs(task):
        return (task / "stat").read_text().rpartition(") ")[2].startswith("R")

    seen = [0] * len(threads)
    for _ in range(20):
        if client:
            client.sendall(b"PING\r\n")
            assert client.recv(100) == b"+PONG\r\n"
        time.sleep(0.02)
        seen = [count + any(map(runs, tasks)) for count, tasks in zip(seen, threads)]
    return sum(count >= 15 for count in seen)


@pytest.mark.slow
def test_polls_only_amid_traffic_and_until_it_is_turned_off(start_lab, data):
    lab = start_lab(redis(data), set=["poll = true"])
    threads = threads_on_the_path(lab)
    with lab.connect(6379) as client:
        wait_for(lambda: awake(threads, client) == 7, "all to poll")
        wait_for(lambda: awake(threads) == 0, "all to sleep")
        lab.config.write_text(lab.config.read_text().replace("poll = true", "poll = false"))
        for node in lab.nodes():
            os.kill(node.pid, signal.SIGHUP)
        wait_for(lambda: awake(threads, client) == 0, "all to sleep between requests")


def test_a_polling_group_keeps_its_connections_through_a_crash(start_lab, data):
    server = redis(data)
    lab = start_lab(server, set=["poll = true"])
    with Load(lab, server, connections=100, warm_up=0.2) as load:
        lab.crash()
        load.wait_until_flowing()
        lab.start()
        lab.wait_ready()
        load.finish().check(max_pause_ms=float("inf"))
