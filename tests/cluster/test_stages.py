"""Each long pause is logged with its cause, and the stages of a request are in the metrics."""

import os
import re
import signal
import time

import pytest
from harness.lab import BUILD, wait_for
from harness.load import Load
from harness.servers import redis
from harness.stages import read_histograms, turn_on_metrics


@pytest.fixture
def lab(start_lab, data):
    return start_lab(redis(data))


def freeze(pids, seconds):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def wait_for_pause(machine, cause, meanwhile=""):
    """Returns the longest wait in each stage, from a line that gives those reasons."""
    pattern = rf"pauses? of .*: [^.]*{cause}.*{meanwhile}.*Longest waits in ms: (.*)"
    found = wait_for(lambda: re.search(pattern, machine.log.read_text()), f"`{cause}` in a log")
    return {stage: int(wait) for stage, wait in map(str.split, found[1].split(", "))}


def test_a_stalled_server_is_named(lab, data):
    primary = lab.machine(lab.primary())
    with Load(lab, redis(data), connections=200) as load:
        freeze(primary.processes()[1:], 0.3)
        assert wait_for_pause(primary, "its server was long over one entry")["server_run"] > 100
        load.finish().check()


def test_a_stalled_backup_is_named(lab, data):
    primary = lab.machine(lab.primary())
    gone, stalled = map(lab.machine, lab.backups())
    lab.stop(gone.name)
    with Load(lab, redis(data), connections=200) as load:
        freeze([stalled.pid], 0.2)
        waits = wait_for_pause(primary, "no backup took the entries", f"{stalled.name} was silent")
        assert waits["replicate"] > 100
        assert wait_for_pause(stalled, "its own loop ran late")["loop"] > 100
        assert wait_for_pause(lab.machine("g1"), "the primary did not settle")["settle"] > 100
        load.finish().check()


def test_a_stalled_disk_is_named_by_its_replica_and_by_the_primary(lab, data):
    primary = lab.machine(lab.primary())
    gone, slow = map(lab.machine, lab.backups())
    lab.stop(slow.name)
    lab.start(slow.name, env=[f"LD_PRELOAD={BUILD / 'libslow_disk.so'}", "SLOW_DISK_MS=200"])
    lab.wait_ready()
    lab.stop(gone.name)
    assert wait_for_pause(slow, "its disk was slow")["disk"] > 100
    assert wait_for_pause(primary, "", f"{slow.name}'s disk was slow")["commit"] > 100


def test_a_gateway_names_the_lack_of_a_primary(lab, data):
    with Load(lab, redis(data), connections=200):
        lab.stop(*lab.backups())
        lab.stop()
        wait_for_pause(lab.machine("g1"), "", "no primary was in reach")


def test_the_metrics_time_every_stage_that_a_request_passes(lab, data):
    turn_on_metrics(lab)
    Load(lab, redis(data), connections=200, seconds=1).wait().check()

    def timed(machine):
        return {stage for stage, values in read_histograms(lab, machine).items() if values["sum"]}

    assert timed("g1") >= {"total", "settle"}
    assert timed(lab.primary()) >= {"total", "replicate", "disk", "commit", "server_run", "digest"}
