"""A rejoin at peak load, on disks with little to spare."""

import os

import pytest
from harness.lab import UNDERSTUDY
from harness.measure import Bench
from harness.ordinary_rows import Hardware, hot_load_on, worst

pytestmark = [pytest.mark.slow, pytest.mark.skipif(os.geteuid() != 0, reason="needs loop devices")]


@pytest.mark.xfail(raises=pytest.fail.Exception,
                   reason="journal/bugs/rejoin-on-ordinary-disks-holds-up-uploads.md")
def test_no_client_notices_a_rejoin(tmp_path):
    bench = Bench(seconds=0, crashes=1, soak_minutes=0, seed=1, program=UNDERSTUDY, out=tmp_path,
                  scale=0.25)
    with hot_load_on(bench, Hardware(disk=2.2)) as rig:
        [crashed] = rig.lab.crash()
        rig.disks.wipe(crashed)
        rig.load.wait_until_flowing()
        start = rig.load.rows[-1]["time"]
        rig.restart(crashed)
        rig.lab.wait_ready(timeout=90)
        waited = worst(rig.rows_since(start))
        rig.load.finish().check(max_pause_ms=float("inf"))
    if waited > 150:
        pytest.fail(f"a client waited {waited:.0f} ms")
