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


class PauseLog:
    """What a node logs from now on. A busy machine may add pauses of its own."""

    def __init__(self, machine):
        self.log = machine.log
        self.start = len(self.log.read_text())

    def wait_for(self, stage, cause="", meanwhile=""):
        """Waits for a line that gives those reasons, and over 100 ms in that stage."""
        pattern = rf"pauses? of .*: [^.]*{cause}.*{meanwhile}.*Longest waits.* {stage} (\d+)"

        def waits():
            return map(int, re.findall(pattern, self.log.read_text()[self.start:]))

        wait_for(lambda: max(waits(), default=0) > 100, f"a pause in `{stage}` in {self.log.name}")


@pytest.mark.timed
def test_a_stalled_server_is_named(lab, data):
    primary = lab.machine(lab.primary())
    with Load(lab, redis(data), connections=200) as load:
        pauses = PauseLog(primary)
        freeze(primary.processes()[1:], 0.3)
        pauses.wait_for("server_run", "its server was long over one entry")
        load.finish().check()


@pytest.mark.timed
def test_a_stalled_backup_is_named(lab, data):
    gone, stalled = map(lab.machine, lab.backups())
    lab.stop(gone.name)
    with Load(lab, redis(data), connections=200) as load:
        own, primary, gateway = (PauseLog(lab.machine(name))
                                 for name in (stalled.name, lab.primary(), "g1"))
        freeze([stalled.pid], 0.2)
        primary.wait_for("replicate", "no backup took the entries", f"{stalled.name} was silent")
        own.wait_for("loop", "its own loop ran late")
        gateway.wait_for("settle", "the primary did not settle")
        load.finish().check()


@pytest.mark.timed
def test_a_stalled_disk_is_named_by_its_replica_and_by_the_primary(lab, data):
    gone, slow = lab.backups()
    lab.stop(slow)
    own, primary = (PauseLog(lab.machine(name)) for name in (slow, lab.primary()))
    lab.start(slow, env=[f"LD_PRELOAD={BUILD / 'libslow_disk.so'}", "SLOW_DISK_MS=200"])
    lab.wait_ready()
    lab.stop(gone)
    own.wait_for("disk", "its disk was slow")
    primary.wait_for("commit", meanwhile=f"{slow}'s disk was slow")


def test_a_gateway_names_the_lack_of_a_primary(lab, data):
    with Load(lab, redis(data), connections=200):
        pauses = PauseLog(lab.machine("g1"))
        backups = lab.backups()
        lab.stop(*backups)
        lab.stop(*set("abc") - set(backups))
        pauses.wait_for("total", meanwhile="no primary was in reach")


@pytest.mark.timed
def test_the_metrics_time_every_stage_that_a_request_passes(lab, data):
    turn_on_metrics(lab)
    Load(lab, redis(data), connections=200, seconds=1).wait().check()

    def timed(machine):
        return {stage for stage, values in read_histograms(lab, machine).items() if values["sum"]}

    assert timed("g1") >= {"total", "settle"}
    assert timed(lab.primary()) >= {"total", "replicate", "disk", "commit", "server_run", "digest"}


@pytest.mark.slow
def test_a_backup_that_hears_late_of_a_commit_logs_no_pause_for_it(lab, data):
    backups = [PauseLog(lab.machine(name)) for name in lab.backups()]
    with lab.connect(redis(data).port) as client:
        for _ in range(20):
            client.sendall(b"INCR lonely\r\n")
            assert client.recv(100).startswith(b":")
            time.sleep(0.3)
    for backup in backups:
        assert not re.findall(r".*not on two disks.*it was not the one that served",
                              backup.log.read_text()[backup.start:])
