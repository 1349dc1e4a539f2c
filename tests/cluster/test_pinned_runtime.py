"""A server keeps the runtime program that it started under, until a restart moves its group."""

import contextlib
import hashlib
import os
import shutil
import signal
import subprocess

import pytest
from deadly import signal_runtimes
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.recovery import replica
from operating import editing, fetch, wait_protected
from viewing import serve

RUNTIME = UNDERSTUDY.with_name("understudy-runtime")


def hash_beside(program):
    content = program.with_name(RUNTIME.name).read_bytes()
    return hashlib.blake2b(content, digest_size=32).hexdigest()


@pytest.fixture
def other_build(tmp_path):
    """This release, with a runtime that has another hash."""
    with open(shutil.copy(RUNTIME, tmp_path), "ab") as runtime:
        runtime.write(b"another build")
    shutil.copy(UNDERSTUDY, tmp_path)
    return tmp_path / UNDERSTUDY.name


def install(lab, program, names="abc"):
    for name in names:
        lab.stop(name)
        lab.start(name, program=program)
        wait_protected(lab)


def wait_until_all_run(lab, program):
    def hashes():
        return [(each.get("runtime") or {}).get("hash") for each in lab.group()["replicas"]]

    wait_for(lambda: hashes() == [hash_beside(program)] * 3, "one runtime on all three", 60)


def test_a_machine_that_lacks_the_runtime_gets_it_from_a_peer(start_lab, other_build):
    lab = start_lab(EVALUATOR)
    with editing(lab) as config:
        config["group"][0]["replicas"][0]["metrics"] = 9740
    with lab.connect(7000, timeout=60) as connection:
        evaluate(connection, "(secret := 42)")
        for name in "abc":
            lab.stop(name)
            lab.wipe(name)
            lab.start(name, program=other_build)
            wait_protected(lab)
        assert evaluate(connection, "secret") == "42"
    wait_until_all_run(lab, UNDERSTUDY)
    note = f"({hash_beside(other_build):.8}) waits for the next `understudy restart`"
    wait_for(lambda: note in lab.understudy("status", check=False).stdout, "the note")
    metrics = fetch(lab, "a", "/metrics")[1]
    assert f'hash="{hash_beside(UNDERSTUDY)}"}} 1' in metrics
    assert any(line.startswith("understudy_runtime_waiting{") and line.endswith(" 1")
               for line in metrics.splitlines())


def test_a_restart_moves_the_group_once_every_replica_has_the_runtime(start_lab, data, other_build):
    lab = start_lab(EVALUATOR, data=data)
    install(lab, other_build, "ab")
    assert "moved" not in lab.understudy("restart").stdout
    wait_until_all_run(lab, UNDERSTUDY)

    install(lab, other_build, "c")
    job = lab.spawn(UNDERSTUDY, "exec", "--config", lab.config, "--", "sh", "-c", "echo; sleep 999",
                    on="router", stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    job.stdout.readline()
    with lab.connect(7000, timeout=60) as connection:
        evaluate(connection, "open('kept', 'w').write('yes'), open('/tmp/kept', 'w').write('too')")
        # The client takes the last of this only from the next runtime.
        connection.sendall(b"client.sendall(b'x' * 180_000), open('sent', 'w').close()\n")
        connection.shutdown(1)
        with lab.connect(7000, timeout=60) as later:
            assert evaluate(later, "os.path.exists('sent')") == "True"
        assert "has moved from runtime" in lab.understudy("restart").stdout
        assert connection.makefile().read() == "x" * 180_000 + "(None, None)\n"
    assert job.wait(60) != 0
    wait_until_all_run(lab, other_build)

    lab.crash("a", "b", "c")
    lab.start("a", "b", "c", program=UNDERSTUDY)
    wait_protected(lab)
    wait_until_all_run(lab, other_build)
    with lab.connect(7000, timeout=60) as connection:
        assert evaluate(connection, "open('kept').read() + open('/tmp/kept').read()") == "yestoo"


def test_a_backup_that_is_behind_follows_the_move(start_lab, other_build):
    """Its runtime gets the Switch before the checkpoint that precedes it is committed."""
    lab = start_lab(EVALUATOR)
    install(lab, other_build)
    late = lab.backups()[:1]
    signal_runtimes(lab, late, signal.SIGSTOP)
    frozen = replica(lab, late[0])["runtime_pid"]
    assert "has moved from runtime" in lab.understudy("restart").stdout
    assert "waits for the next" not in lab.understudy("status", check=False).stdout
    with contextlib.suppress(ProcessLookupError):
        os.killpg(frozen, signal.SIGCONT)
    wait_until_all_run(lab, other_build)
    wait_protected(lab)


def test_an_export_replays_across_the_move(start_lab, data, other_build, tmp_path):
    lab = start_lab(EVALUATOR, data=data)
    install(lab, other_build)
    late = lab.backups()[0]
    signal_runtimes(lab, [late], signal.SIGSTOP)
    serve(lab, "open('file', 'a').write('before, ')")
    assert "has moved from runtime" in lab.understudy("restart").stdout
    serve(lab, "open('file', 'a').write('after')")
    written = replica(lab, lab.primary())["committed"]
    wait_for(lambda: replica(lab, late).get("committed", 0) >= written, "its log", 60)
    lab.stop(late)
    lab.understudy("export", "--state", lab.machine(late).state_folder, tmp_path / "out")
    assert (tmp_path / "out" / data.relative_to("/") / "file").read_text() == "before, after"


def test_a_damaged_runtime_is_fetched_again(start_lab, other_build):
    lab = start_lab(EVALUATOR)
    lab.stop("c")
    with open(lab.machine("c").state_folder / "volume/files", "r+b") as blocks:
        os.pwrite(blocks.fileno(), b"rot", blocks.read().index(RUNTIME.read_bytes()[:4096]))
    lab.start("c", program=other_build)
    wait_protected(lab)
    assert "rebuilding from a peer" in lab.machine("c").log.read_text()
    assert replica(lab, "c")["runtime_deaths"] == 0


def test_a_disk_from_before_the_move_replays_across_it(start_lab, data, other_build):
    lab = start_lab(EVALUATOR, data=data)
    install(lab, other_build)
    late = lab.stop("backup")[0]
    assert "has moved from runtime" in lab.understudy("restart").stdout
    with lab.connect(7000, timeout=60) as connection:
        evaluate(connection, "(secret := 42)")
        lab.start(late, program=UNDERSTUDY)
        wait_protected(lab)
        lab.understudy("switchover", "--to", late)
        assert evaluate(connection, "secret") == "42"
    wait_until_all_run(lab, other_build)


def test_a_move_loses_nothing_of_a_command_that_has_ended(start_lab, other_build):
    lab = start_lab(EVALUATOR)
    install(lab, other_build)
    command = lab.spawn(UNDERSTUDY, "exec", "--config", lab.config, "--", "sh", "-c",
                        "head -c 1100000 /dev/zero && touch /tmp/ended", on="router",
                        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    with lab.connect(7000, timeout=60) as connection:
        wait_for(lambda: evaluate(connection, "os.path.exists('/tmp/ended')") == "True", "its end")
    lab.understudy("restart")
    wait_until_all_run(lab, other_build)
    assert (len(command.communicate()[0]), command.returncode) == (1100000, 0)
