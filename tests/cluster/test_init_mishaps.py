"""`init` forms a group from whole files, and only while it is wanted."""

import fcntl
import shutil
import signal
import subprocess
from contextlib import contextmanager

import pytest
from evaluator import EVALUATOR
from harness.lab import UNDERSTUDY, wait_for


@pytest.fixture
def lab(start_lab, data):
    (data / "note").write_text("first")
    return start_lab(EVALUATOR, data=[data])


@contextmanager
def importing(lab):
    """A lease holds the import up, as it opens the volume."""
    lab.wipe("a", "b", "c")
    lab.start(*lab.crash("g1"), "a", "b", "c")
    wait_for(lambda: lab.group()["state"] == "unformed", "the replicas")
    volume = lab.machine("a").state_folder / "volume"
    volume.mkdir(exist_ok=True)
    with open(volume / "files", "ab") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        init = lab.spawn(UNDERSTUDY, "init", "--config", lab.config, on="router",
                         stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        wait_for(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the import")
        yield init


def test_a_file_that_changes_during_the_import_is_refused(lab, data):
    with importing(lab) as init:
        (data / "note").write_text("second")
    assert f"{data}/note has changed during the import" in init.communicate()[1]
    lab.understudy("init")


@pytest.mark.slow
def test_records_that_go_by_inode_number_are_imported_only_with_consent(lab, data):
    (data / "file_ntacls.tdb").touch()
    lab.wipe("a", "b", "c")
    lab.start(*lab.crash("g1"), "a", "b", "c")
    assert "finds by inode number" in lab.understudy("init", check=False).stderr
    lab.understudy("init", "--accept-new-inode-numbers")


def test_an_interrupted_init_forms_nothing(lab):
    with importing(lab) as init:
        init.send_signal(signal.SIGTERM)
        init.communicate()
        lab.status()  # By then the replica has seen it go.

    def outcome():
        again = lab.understudy("init", check=False)
        return "being formed" not in again.stderr and again

    assert wait_for(outcome, "the first import to end").returncode == 0


def test_a_group_whose_only_files_were_lost_names_the_way_out(lab):
    lab.crash("a", "b", "c")
    for name in "abc":
        shutil.rmtree(lab.machine(name).state_folder / "volume")
    lab.start()
    wait_for(lambda: "no replica has the group's files" in lab.group()["why"], "the advice")
    assert "move all three state folders aside" in lab.understudy("init", check=False).stderr


def test_files_beside_damaged_memory_are_not_given_up(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data])
    lab.understudy("export", data.parent / "for-a-checkpoint", "--from", "a")
    lab.crash("a", "b", "c", "g1")
    lab.wipe("b", "c")
    memory = lab.machine("a").state_folder / "volume/attachments"
    memory.write_bytes(bytes(memory.stat().st_size))
    lab.start()
    wait_for(lambda: "--checkpoint-only" in lab.group()["why"], "the advice to export")
