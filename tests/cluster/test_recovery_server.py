"""The server's own failures, and getting its files out."""

import os
import signal
import subprocess
import time

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, LabError, wait_for
from harness.load import Load
from harness.recovery import replica, wait_for_checkpoints
from harness.servers import diod, redis
from recovery_scale import CONNECTIONS, SETTINGS

DURABLE = ("--appendonly", "yes", "--enable-debug-command", "yes")


@pytest.fixture
def start_evaluator(start_lab, data):
    return lambda *settings: start_lab(EVALUATOR, data=data, set=list(settings))


def ask_redis(lab, *command):
    return lab.run("redis-cli", "-h", "server", *command, check=False).stdout.strip()


def wait_for_starts(lab, count):
    wait_for(lambda: all(each["server"]["starts"] == count for each in lab.group()["replicas"]),
             "the server to start again")
    lab.wait_ready()


def test_a_full_volume_gives_every_replica_the_same_error(start_evaluator):
    lab = start_evaluator('volume_limit = "64MiB"')
    with lab.connect(7000) as connection:
        assert "No space left on device" in evaluate(connection, "fill('big')")
        size = evaluate(connection, "os.path.getsize('big')")
        assert 30_000_000 < int(size) <= 64 * 2**20
        lab.crash()
        assert evaluate(connection, "os.path.getsize('big')") == size
        evaluate(connection, "os.unlink('big')")
        assert "No space left on device" in evaluate(connection, "fill('again')")
    assert not any(each.get("divergences") for each in lab.group()["replicas"])


@pytest.mark.parametrize("ending", [("SHUTDOWN",), ("DEBUG", "SEGFAULT")])
def test_a_server_that_ends_is_restarted_with_its_files(start_lab, data, ending):
    lab = start_lab(redis(data, *DURABLE))
    assert ask_redis(lab, "SET", "kept", "yes") == "OK"
    with lab.connect(6379) as bystander:
        ask_redis(lab, *ending)
        assert bystander.recv(1) == b""
    wait_for_starts(lab, 2)
    lab.crash()
    assert ask_redis(lab, "GET", "kept") == "yes"


@pytest.mark.timed
def test_killing_one_copy_of_the_server_goes_unnoticed(start_lab, server):
    lab = start_lab(server, set=SETTINGS)
    with Load(lab, server, connections=CONNECTIONS) as load:
        for name in (lab.primary(), lab.backups()[0]):
            victim = replica(lab, name)["runtime_pid"]
            os.kill(lab.machine(name).processes()[1], signal.SIGKILL)
            wait_for(lambda: replica(lab, name)["runtime_pid"] not in (victim, None), "a new copy")
            lab.wait_ready()
        load.finish().check()
    assert replica(lab, lab.primary())["server"]["starts"] == 1


@pytest.mark.timed
def test_a_replica_goes_on_storing_while_its_runtime_is_slow_to_die(start_lab, data):
    lab = start_lab(redis(data))
    slow, other = lab.backups()
    runtime = replica(lab, slow)["runtime_pid"]
    lab.crash(other)
    # The runtime's processes hold this pipe until they end. We stand in for one on a stuck disk.
    with open(f"/proc/{runtime}/fd/5", "wb"):
        os.kill(runtime, signal.SIGKILL)
        wait_for(lambda: "ended by signal" in lab.machine(slow).log.read_text(), "its death")
        with lab.connect(6379) as connection:
            connection.sendall(b"INCR count\r\n")
            assert connection.recv(16) == b":1\r\n"
        assert replica(lab, slow)["runtime_pid"] is None
    lab.wait_ready()


def test_restart_ends_a_spinning_server(start_evaluator, data, tmp_path):
    lab = start_evaluator()
    with lab.connect(7000) as connection:
        evaluate(connection, "open('kept', 'w').write('yes')")
        connection.sendall(b"all(iter(lambda: 1, 0))\n")
        time.sleep(1.5)
        assert "killing the server" in lab.understudy("restart", "--force").stderr
        assert connection.recv(1) == b""
    wait_for_starts(lab, 2)
    # The request that spins is still in the log, and they must get past it again.
    lab.crash("a", "b", "c")
    lab.understudy("export", tmp_path / "out", "--state", lab.machine("a").state_folder)
    assert (exported(tmp_path / "out", data) / "kept").read_text() == "yes"
    lab.start()
    lab.wait_ready()
    with lab.connect(7000) as connection:
        assert evaluate(connection, "open('kept').read()") == "yes"


def test_a_server_that_spins_on_a_mapped_file_leaves_it_the_same_everywhere(
        start_evaluator, data, tmp_path):
    (data / "mapped").write_bytes(bytes(8))
    lab = start_evaluator()
    with lab.connect(7000) as connection:
        evaluate(connection, "(pages := __import__('mmap').mmap(os.open('mapped', os.O_RDWR), 8))")
        evaluate(connection, "pages.write(b'previous')")
        connection.sendall(b"any(map(pages.__setitem__, iter(lambda: slice(8), 0), "
                           b"map(int.to_bytes, range(1 << 62), iter(lambda: 8, 0))))\n")
        time.sleep(1.5)
        assert "killing the server" in lab.understudy("restart", "--force").stderr
        assert connection.recv(1) == b""
    wait_for_starts(lab, 2)
    for name in "abc":
        lab.understudy("export", tmp_path / name, "--from", name)
        assert (exported(tmp_path / name, data) / "mapped").read_bytes() == b"previous"
    assert not any(each.get("divergences") for each in lab.group()["replicas"])


def exported(target, data):
    return target / data.relative_to("/")


@pytest.mark.timed
def test_export_of_a_group_under_load(start_lab, data, tmp_path):
    content = os.urandom(5_000_000)
    (data / "imported").write_bytes(content)
    lab = start_lab(diod(data), set=SETTINGS)
    with Load(lab, diod(data), connections=CONNECTIONS) as load:
        wait_for_checkpoints(lab)
        lab.understudy("export", tmp_path / "out")
        load.finish().check()
    tree = exported(tmp_path / "out", data)
    assert (tree / "imported").read_bytes() == content
    assert len(list(tree.glob("*/draft*"))) == CONNECTIONS // 2
    assert os.listdir(tmp_path / "out") == [data.parts[1]]
    assert (tmp_path / "out").stat().st_mode & 0o777 == 0o700


@pytest.mark.timed
def test_stopped_replicas_export_what_the_running_group_does(start_lab, data, tmp_path):
    lab = start_lab(diod(data), set=SETTINGS)
    with Load(lab, diod(data), connections=CONNECTIONS) as load:
        wait_for_checkpoints(lab)
        load.finish().check()
    lab.crash("c")
    lab.understudy("export", tmp_path / "running")
    lab.understudy("export", tmp_path / "stopped", "--state", lab.machine("c").state_folder)
    subprocess.run(["diff", "--recursive", tmp_path / "running", tmp_path / "stopped"], check=True)


def test_export_never_takes_another_groups_files(start_lab, data, tmp_path):
    lab = start_lab(diod(data), groups=2)
    for options in ([], ["--path", data]):
        with pytest.raises(LabError, match='"a2" is a replica of group "group2"'):
            lab.understudy("export", tmp_path / "out", "--group", "group1", "--from", "a2",
                           *options)
    lab.understudy("export", tmp_path / "out", "--from", "a2")
    assert exported(tmp_path / "out", data).is_dir()


@pytest.mark.timed
def test_export_has_the_last_acknowledged_write(start_evaluator, data, tmp_path):
    lab = start_evaluator()
    state = lab.machine(lab.primary()).state_folder
    with lab.connect(7000) as connection:
        evaluate(connection, "open('note', 'w').write('first')")
        lab.understudy("export", tmp_path / "running", "--from", lab.primary())
        assert (exported(tmp_path / "running", data) / "note").read_text() == "first"
        with pytest.raises(LabError, match="a replica is running"):
            lab.understudy("export", tmp_path / "refused", "--state", state)
        evaluate(connection, "open('note', 'w').write('second')")
        lab.crash("a", "b", "c")

    before = {path: path.read_bytes() for path in state.rglob("*") if path.is_file()}
    for name, options, expected in (("old", ["--checkpoint-only"], "first"), ("new", [], "second")):
        subprocess.run([UNDERSTUDY, "export", tmp_path / name, "--state", state, "--path", data,
                        *options], check=True)
        assert (exported(tmp_path / name, data) / "note").read_text() == expected
    assert before == {path: path.read_bytes() for path in before}


@pytest.mark.skipif(os.geteuid() != 0, reason="gives a file away")
def test_an_export_that_loses_an_owner_fails(start_evaluator, data, tmp_path):
    (data / "theirs").write_text("kept")
    os.chown(data / "theirs", 1234, 1234)
    lab = start_evaluator()

    def export(name, *options):
        done = lab.run("setpriv", "--bounding-set=-chown", UNDERSTUDY, "export", "--config",
                       lab.config, tmp_path / name, *options, on="router", check=False)
        assert f"first at {data}/theirs" in done.stderr
        assert (exported(tmp_path / name, data) / "theirs").read_text() == "kept"
        return done.returncode

    assert export("strict") == 1
    assert export("lenient", "--accept-lost-attributes") == 0
