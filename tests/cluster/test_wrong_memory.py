"""One replica's memory changes by itself, as with a bad chip."""

import contextlib
import os
import select
import signal
import threading

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.recovery import copies_made_by, replica
from harness.rolling import roll
from misbehaving import misbehaving_server, needs_rdrand
from upgrading import old_programs

PATIENCE = 120


def overwrite(machine, address, old, new):
    """Returns whether any of its processes had the old bytes there."""
    found = False
    for pid in machine.processes()[1:]:
        with contextlib.suppress(OSError), open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
            if os.pread(memory.fileno(), len(old), address) == old:
                found |= os.pwrite(memory.fileno(), new, address) == len(new)
    return found


@pytest.mark.parametrize("third_returns", [False, True])
def test_one_backups_wrong_memory_reaches_no_client(start_lab, third_returns):
    lab = start_lab(EVALUATOR, set=['log_size = "64MiB"'])
    primary = lab.primary()
    faulty, absent = sorted(set("abc") - {primary})

    def checkpoints(*kinds):
        made = wait_for(lambda: replica(lab, primary).get("checkpoint"), "a reply", PATIENCE)
        return sum(made[kind] for kind in kinds)

    def bring_checkpoint(client):
        lab.understudy("switchover", "--to", primary, check=False)
        count = checkpoints("count", "refused")
        evaluate(client, "0 #" + "x" * (9 << 20))
        wait_for(lambda: checkpoints("count", "refused") > count, "a checkpoint", PATIENCE)

    with lab.connect(7000, timeout=PATIENCE) as client:
        address = int(evaluate(client, "(c := __import__('ctypes'))"
                                       ".addressof(kept := c.create_string_buffer(b'good'))"))
        lab.understudy("drain", faulty, check=False)
        lab.stop(absent)
        copies = len(copies_made_by(lab, faulty))
        wait_for(lambda: overwrite(lab.machine(faulty), address, b"good", b"evil"), "the bytes",
                 PATIENCE)
        # The next image may have been checked already.
        borrowed = checkpoints("borrowed")
        while not checkpoints("refused") and checkpoints("borrowed") < borrowed + 2:
            bring_checkpoint(client)

        if third_returns:
            lab.wipe(absent)
            lab.start(absent)
            while len(copies_made_by(lab, faulty)) == copies:
                bring_checkpoint(client)
            wait_for(lambda: lab.group()["state"] == "protected", "the third", PATIENCE)
        else:
            lab.crash(primary, faulty)
            lab.start(primary, faulty)
        assert evaluate(client, "kept.value") == "b'good'"


def test_a_rebuild_does_not_spread_wrong_memory(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    primary = lab.primary()
    faulty, rebuilt = sorted(set("abc") - {primary})
    with lab.connect(7000, timeout=PATIENCE) as client:
        address = int(evaluate(client, "(c := __import__('ctypes'))"
                                       ".addressof(kept := c.create_string_buffer(b'good'))"))
        lab.understudy("drain", faulty, check=False)
        wait_for(lambda: overwrite(lab.machine(faulty), address, b"good", b"evil"), "the bytes",
                 PATIENCE)
        lab.understudy("export", tmp_path / "checkpoint", "--from", faulty)
        lab.wipe(rebuilt)
        lab.start(rebuilt)
        wait_for(lambda: replica(lab, rebuilt).get("ready"), "the rebuild", PATIENCE)
        assert not overwrite(lab.machine(rebuilt), address, b"evil", b"evil")
        assert evaluate(client, "kept.value") == "b'good'"


def keep_bytes(client):
    return int(evaluate(client, "(c := __import__('ctypes'))"
                                ".addressof(kept := c.create_string_buffer(b'good'))"))


def status_says(lab, words):
    return words in " ".join(lab.understudy("status", check=False).stdout.split())


def differences(lab):
    return sum(node.log.read_text().count("there differs") for node in lab.nodes())


def test_the_primarys_wrong_checkpoint_and_its_copy_outvote_nobody(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    faulty = lab.primary()
    sound, rebuilt = sorted(set("abc") - {faulty})
    with lab.connect(7000, timeout=PATIENCE) as client:
        address = keep_bytes(client)
        lab.wipe(rebuilt)
        wait_for(lambda: overwrite(lab.machine(faulty), address, b"good", b"evil"), "the bytes",
                 PATIENCE)
        for name in faulty, sound:
            lab.understudy("export", tmp_path / name, "--from", name)
        lab.start(rebuilt)
        wait_for(lambda: differences(lab), "the doubt", PATIENCE)
        wait_for(lambda: replica(lab, rebuilt).get("ready"), "the rebuild", PATIENCE)
        assert evaluate(client, "kept.value") == "b'good'"
    wait_for(lambda: lab.group()["state"] == "protected", "the end of the doubt", PATIENCE)


@pytest.mark.slow
def test_a_reply_waits_for_backups_that_are_a_little_slower(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=PATIENCE) as client:
        address = keep_bytes(client)
        slower = [pid for name in lab.backups() for pid in lab.machine(name).processes()[1:]]
        assert overwrite(lab.machine(lab.primary()), address, b"good", b"evil")
        for pid in slower:
            os.kill(pid, signal.SIGSTOP)
        threading.Timer(0.1, lambda: [os.kill(pid, signal.SIGCONT) for pid in slower]).start()
        assert evaluate(client, "kept.value") == "b'good'"


def test_status_names_the_one_machine_that_keeps_differing(start_lab):
    lab = start_lab(EVALUATOR)
    faulty = lab.backups()[0]
    lab.understudy("drain", faulty)
    with lab.connect(7000, timeout=PATIENCE) as client:
        address = keep_bytes(client)

        def diverges_again():
            overwrite(lab.machine(faulty), address, b"good", b"evil")
            assert evaluate(client, "kept.value") == "b'good'"
            return status_says(lab, f"{faulty}'s copy of the server has differed from the other")

        wait_for(diverges_again, "the notice", PATIENCE)
    assert not status_says(lab, "not deterministic")


@pytest.mark.slow
def test_status_names_a_primary_that_answered_alone_against_both_backups(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=PATIENCE) as client:
        address = keep_bytes(client)
        primary, backups = lab.primary(), lab.backups()
        stopped = [pid for name in backups for pid in lab.machine(name).processes()[1:]]
        for pid in stopped:
            os.kill(pid, signal.SIGSTOP)
        assert overwrite(lab.machine(primary), address, b"good", b"evil")
        evaluate(client, "kept.value")
        for pid in stopped:
            os.kill(pid, signal.SIGCONT)
        wait_for(lambda: status_says(lab, f"{primary} answered while no backup was in step"),
                 "the notice", PATIENCE)


@needs_rdrand
def test_a_server_that_keeps_a_random_number_outlives_a_rebuild_and_a_crash(start_lab, data,
                                                                            tmp_path):
    lab = start_lab(misbehaving_server(tmp_path, "hide-rdrand"), data=[data])
    for name in "abc":
        lab.understudy("export", tmp_path / name, "--from", name)
    wait_for(lambda: differences(lab), "a difference", PATIENCE)
    wait_for(lambda: lab.group()["state"] == "protected", "the end of the doubt", PATIENCE)
    rebuilt = lab.backups()[0]
    lab.wipe(rebuilt)
    lab.start(rebuilt)
    wait_for(lambda: replica(lab, rebuilt).get("ready"), "the rebuild", PATIENCE)
    assert lab.group()["state"] == "protected"
    lab.crash("primary")
    with lab.connect(7000, timeout=PATIENCE) as client:
        assert client.recv(1) == b"!"


@pytest.mark.parametrize("role", ["primary", pytest.param("backup", marks=pytest.mark.slow)])
def test_two_replicas_cure_memory_that_goes_wrong_twice(start_lab, data, tmp_path, role):
    lab = start_lab(EVALUATOR, data=[data])
    absent, backup = lab.backups()
    faulty = lab.primary() if role == "primary" else backup
    with lab.connect(7000, timeout=PATIENCE) as client:
        address = keep_bytes(client)
        lab.stop(absent)
        for fault in "first", "second":
            before = differences(lab)
            wait_for(lambda: overwrite(lab.machine(faulty), address, b"good", b"evil"), "the bytes",
                     PATIENCE)
            lab.understudy("export", tmp_path / fault, "--from", faulty)
            wait_for(lambda: differences(lab) > before, "the doubt", PATIENCE)
            assert evaluate(client, "kept.value") == "b'good'"
            wait_for(lambda: [each for each in lab.group()["replicas"]
                              if each.get("serving") and not each["doubt"]],
                     "the end of the doubt", PATIENCE)


@pytest.mark.slow
@pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])
def test_a_backup_of_an_earlier_release_never_answers_from_doubted_memory(start_lab, data, tmp_path,
                                                                          release):
    lab = start_lab(EVALUATOR, data=[data], program=old_programs(release) / "understudy")
    sound, faulty, absent = "abc"
    roll(lab, UNDERSTUDY, absent, sound)
    wait_for(lambda: lab.understudy("switchover", "--to", sound, check=False).returncode == 0,
             "the switchover", PATIENCE)
    with lab.connect(7000, timeout=PATIENCE) as client:
        address = keep_bytes(client)
        lab.stop(absent)
        wait_for(lambda: overwrite(lab.machine(faulty), address, b"good", b"evil"), "the bytes",
                 PATIENCE)
        lab.understudy("export", tmp_path / "checkpoint", "--from", faulty)
        wait_for(lambda: status_says(lab, "in doubt"), "the doubt", PATIENCE)
        assert lab.group()["state"] == "degraded"
        refused = lab.understudy("roll", sound, "--timeout", 1, "--", "true", check=False)
        assert refused.returncode != 0 and "in doubt" in refused.stdout + refused.stderr

        client.sendall(b"kept.value\n")
        wait_for(lambda: status_says(lab, "used memory that differs"), "the stall", PATIENCE)
        lab.crash(sound)
        lab.start(sound, program=UNDERSTUDY)
        assert not select.select([client], [], [], 3)[0], client.recv(100)
        lab.start(absent, program=UNDERSTUDY)
        assert client.recv(100) == b"b'good'\n"
    wait_for(lambda: lab.group()["state"] == "protected", "the end of the doubt", PATIENCE)
