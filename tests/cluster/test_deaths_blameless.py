"""A server is not killed for its machines' trouble, nor before what its clients have seen."""

import os
import shutil
import signal

from deadly import signal_runtimes
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.recovery import replica
from operating import wait_protected


def test_installing_another_release_changes_nothing_for_running_replicas(start_lab, tmp_path):
    lab = start_lab(EVALUATOR)
    for program in (UNDERSTUDY, UNDERSTUDY.with_name("understudy-runtime")):
        shutil.copy(program, tmp_path)
    backups = lab.backups()
    for name in backups:
        lab.stop(name)
        lab.start(name, program=tmp_path / "understudy")
        lab.wait_ready()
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
