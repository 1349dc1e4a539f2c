"""A server is not killed for its machines' trouble, nor before what its clients have seen."""

import os
import shutil
import signal
import time

import pytest
from deadly import signal_runtimes
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.recovery import replica
from operating import wait_protected


def give_backups_own_programs(lab, folder):
    for program in (UNDERSTUDY, UNDERSTUDY.with_name("understudy-runtime")):
        shutil.copy(program, folder)
    backups = lab.backups()
    for name in backups:
        lab.stop(name)
        lab.start(name, program=folder / "understudy")
        lab.wait_ready()
    return backups


def test_installing_another_release_changes_nothing_for_running_replicas(start_lab, tmp_path):
    lab = start_lab(EVALUATOR)
    backups = give_backups_own_programs(lab, tmp_path)
    with lab.connect(7000, timeout=60) as connection:
        evaluate(connection, "(secret := 42)")
        os.replace(shutil.copy("/bin/false", tmp_path), tmp_path / "understudy-runtime")
        before = {name: replica(lab, name)["runtime_pid"] for name in backups}
        signal_runtimes(lab, backups, signal.SIGKILL)
        wait_for(lambda: all(replica(lab, name)["runtime_pid"] not in (None, before[name])
                             for name in backups), "new runtimes")
        wait_protected(lab)
        lab.crash()
        assert evaluate(connection, "secret") == "42"


@pytest.mark.timed
def test_a_replayed_computation_is_not_taken_for_a_spin(start_lab, data):
    lab = start_lab(EVALUATOR, data=data, set=['stop_timeout="1s"'])
    with lab.connect(7000, timeout=120) as connection:
        began = time.monotonic()
        evaluate(connection, "sum(range(20_000_000))")
        evaluate(connection, f"sum(range({int(20_000_000 * 6 / (time.monotonic() - began))}))")
        evaluate(connection, "open('kept', 'w').write('yes')")
        lab.crash("a", "b", "c")
    lab.start()

    def has_come_to_it():
        group = lab.group()
        assert not any(each.get("server", {}).get("stuck") for each in group["replicas"])
        return "wait for it" in group["why"] or group["state"] == "protected"

    wait_for(has_come_to_it, "the replay", 60)
    lab.understudy("restart", "--force", "--timeout", 90)
    with lab.connect(7000) as connection:
        assert evaluate(connection, "open('kept').read()") == "yes"
    assert not any(each["divergences"] for each in lab.group()["replicas"])


@pytest.mark.timed
def test_a_server_that_exits_does_not_wait_for_backups_that_cannot_run(start_lab, tmp_path):
    lab = start_lab(EVALUATOR)
    backups, primary = give_backups_own_programs(lab, tmp_path), lab.primary()
    with lab.connect(7000, timeout=60) as connection:
        (tmp_path / "understudy-runtime").chmod(0)
        signal_runtimes(lab, backups, signal.SIGKILL)
        connection.sendall(b"os._exit(3)\n")
        wait_for(lambda: replica(lab, primary)["server"]["starts"] == 2, "the next start")
    assert not any(replica(lab, name)["ready"] for name in backups)
    assert replica(lab, primary)["server"]["kills"] == 0
