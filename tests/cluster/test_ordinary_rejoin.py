"""A rejoin at peak load, on disks with little to spare."""

import contextlib
import os

import pytest
from harness.lab import UNDERSTUDY, LabError
from harness.measure import Bench
from harness.ordinary_rows import Hardware, hot_load_on, worst

pytestmark = [pytest.mark.slow, pytest.mark.skipif(os.geteuid() != 0, reason="needs loop devices")]


def known(bug):
    return pytest.mark.xfail(raises=pytest.fail.Exception, reason=bug)


@known("journal/bugs/rejoin-on-ordinary-disks-holds-up-uploads.md")
def test_no_client_notices_a_rejoin(tmp_path):
    if (waited := worst_wait_in_a_rejoin(tmp_path, disk=2.2)) > 150:
        pytest.fail(f"a client waited {waited:.0f} ms")


@known("journal/bugs/hot-rejoin-with-a-small-log-stalls-clients.md")
def test_a_rejoin_on_disks_slower_than_the_input_keeps_the_bound(tmp_path):
    if (waited := worst_wait_in_a_rejoin(tmp_path, disk=0.7, must_end=False)) > 1500:
        pytest.fail(f"a client waited {waited:.0f} ms")


def worst_wait_in_a_rejoin(tmp_path, disk, must_end=True):
    bench = Bench(seconds=0, crashes=1, soak_minutes=0, seed=1, program=UNDERSTUDY, out=tmp_path,
                  scale=0.25)
    with hot_load_on(bench, Hardware(disk=disk)) as rig:
        [crashed] = rig.lab.crash()
        rig.disks.wipe(crashed)
        rig.load.wait_until_flowing()
        start = rig.load.rows[-1]["time"]
        rig.restart(crashed)
        with contextlib.nullcontext() if must_end else contextlib.suppress(LabError):
            rig.lab.wait_ready(timeout=90)
        waited = worst(rig.rows_since(start))
        rig.load.finish().check(max_pause_ms=float("inf"))
    return waited
