"""The server's waits, when the time of day falls behind its other clock."""

import glob
import os
from pathlib import Path

import pytest
from lines import Lines

FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
WAITER = ["/usr/bin/python3", Path(__file__).with_name("servers") / "waiter.py"]


@pytest.mark.timed
@pytest.mark.skipif(not FAKETIME, reason="needs libfaketime")
def test_no_wait_ends_early_when_a_slower_clock_takes_over(start_lab):
    lab = start_lab(WAITER)
    [slow] = lab.crash("backup")
    lab.start(slow, env=[f"LD_PRELOAD={FAKETIME[0]}", "FAKETIME=-0.8",
                         "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"])
    for leftover in glob.glob(f"/dev/shm/*faketime_*_{lab.machine(slow).pid}"):
        os.unlink(leftover)
    lab.wait_ready()
    client = Lines(lab, 7000)
    assert client.read() == "waiting"
    lab.understudy("switchover", "--to", slow)
    assert client.read() == "[]"
