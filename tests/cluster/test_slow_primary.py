"""A primary whose machine is slow, but not silent."""

import os
import signal
import time

import pytest
from harness.load import Load
from harness.servers import redis

pytestmark = pytest.mark.timed


def test_a_starved_primary_hands_over(start_lab, data):
    lab = start_lab(redis(data))
    primary = lab.machine(lab.primary())
    processes = primary.processes()
    with Load(lab, redis(data), connections=200) as load:
        deadline = time.monotonic() + 20
        # The replica stops too briefly to be suspected, and its server too briefly to be stuck.
        while "no longer" not in primary.log.read_text() and time.monotonic() < deadline:
            for _ in range(5):
                for process in processes:
                    os.kill(process, signal.SIGSTOP)
                time.sleep(0.035)
                os.kill(primary.pid, signal.SIGCONT)
                time.sleep(0.002)
            for process in processes:
                os.kill(process, signal.SIGCONT)
            time.sleep(0.002)
        load.finish().check()
    assert lab.primary() != primary.name


@pytest.mark.parametrize("seconds", [0.6, 1.2, 3])
def test_a_replica_that_was_frozen_does_not_take_itself_for_slow(start_lab, data, seconds):
    lab = start_lab(redis(data))
    with Load(lab, redis(data), connections=200) as load:
        for role in ("primary", "backup"):
            [thawed] = lab.pause(role)
            time.sleep(seconds)
            lab.resume(thawed)
            lab.wait_ready()
            lab.understudy("switchover", "--to", thawed)
            time.sleep(1)
            assert lab.primary() == thawed
        load.finish().check()
