"""Upgrades of groups that an old release is running when they stop or lose power."""

import os
import random
import signal
import struct
import threading
import time
from contextlib import suppress

import pytest
from evaluator import EVALUATOR, SOURCE, evaluate
from harness.lab import family_of, wait_for
from harness.load import Load
from harness.servers import diod, redis
from misbehaving import misbehaving_server, needs_rdrand
from operating import editing, under_load
from upgrading import (REPLICAS, each_release, end_old_group, finish, old_programs, run_old,
                       serve, since_0_3, spawn_upgrade, start_old_group, state, upgrade)


class Uploader(threading.Thread):
    """Appends to a file over 9P until its connection fails, and keeps what diod acknowledged."""

    def __init__(self, lab, data, name):
        super().__init__()
        self.connection, self.acknowledged = lab.connect(564, timeout=2), bytearray()
        self.replies = self.connection.makefile("rb")

        def text(value):
            return struct.pack("<H", len(value)) + value.encode()

        self.ask(100, struct.pack("<I", 65536) + text("9P2000.L"))
        self.ask(104, struct.pack("<Ii", 1, -1) + text("root") + text(str(data)) + bytes(4))
        self.ask(14, struct.pack("<I", 1) + text(name) + struct.pack("<III", 0o101, 0o644, 0))
        self.start()

    def ask(self, kind, body):
        self.connection.sendall(struct.pack("<IBH", 7 + len(body), kind, 0) + body)
        size, answer = struct.unpack("<IBxx", self.replies.read(7))
        assert answer == kind + 1
        return self.replies.read(size - 7)

    def run(self):
        with suppress(OSError):
            while piece := random.randbytes(3000):
                where = struct.pack("<IQI", 1, len(self.acknowledged), len(piece))
                assert self.ask(118, where + piece) == where[-4:]
                self.acknowledged += piece


def ask(lab, expression):
    with lab.connect(7000) as client:
        return evaluate(client, expression)


@each_release
@pytest.mark.parametrize("ending", ["power-loss", "clean-stop"])
def test_diod_under_load_with_one_replica_far_behind(start_lab, data, release, ending):
    server = diod(data)
    lab = start_old_group(start_lab, server, release, set=['log_size="16MiB"'])
    behind = lab.backups()[0]
    with Load(lab, server, connections=200) as load:
        load.wait_until_flowing()
        lab.pause(behind)
        uploader = Uploader(lab, data, "upload")

        def checkpoints():
            return max(each.get("checkpoint", {}).get("count", 0)
                       for each in lab.group()["replicas"])

        wanted = checkpoints() + 4
        wait_for(lambda: checkpoints() >= wanted, "the log to be trimmed", 60)
        if ending == "clean-stop":
            lab.resume(behind)
        end_old_group(lab, ending)
    uploader.join()
    upgrade(lab)
    serve(lab)
    lab.understudy("switchover", "--to", behind)
    found = lab.run("diodcat", "-s", lab.address, "-a", data, "upload", text=False).stdout
    assert len(uploader.acknowledged) > 100_000 and found.startswith(uploader.acknowledged)
    with under_load(lab, server):
        lab.crash()


def test_two_groups_at_once_save_what_redis_holds(start_lab, data):
    lab = start_old_group(start_lab, redis(data, "--save", "3600 1"), groups=2)
    for address in lab.addresses:
        lab.run("redis-cli", "-h", address, "SET", "own", address)
    end_old_group(lab)
    names = [name + number for number in "12" for name in "abc"]
    upgrade(lab, names=names)
    serve(lab, names)
    for address in lab.addresses:
        assert lab.run("redis-cli", "-h", address, "GET", "own").stdout.strip() == address


@each_release
def test_a_rerun_does_not_signal_a_server_that_is_saving(start_lab, data, release):
    """It gives up at a second signal. It saves once the upgrade has been killed and run again."""
    lab = start_old_group(start_lab, EVALUATOR, release, data=[data])
    ask(lab, "(signal := __import__('signal')).signal(15, lambda *_: [signal.signal(15, lambda *_: "
        "os._exit(1)), print('is saving', flush=True), __import__('time').sleep(7), "
        "os.mkdir('saved'), os._exit(0)])")
    end_old_group(lab)
    running = [spawn_upgrade(lab, name) for name in REPLICAS]
    wait_for(lambda: all(any(path.is_file() and b"is saving" in path.read_bytes()
                             for path in (state(lab, name) / "logs").rglob("*"))
                         for name in REPLICAS), "the save to begin", 60)
    for each in running:
        each.kill()
        each.communicate()
    upgrade(lab)
    serve(lab)
    assert ask(lab, "os.listdir()") == "['saved']"


@each_release
def test_a_wrappers_child_is_not_killed_unsaved(start_lab, data, release):
    server = ["flock", data / "lock", "/usr/bin/python3", "-c", SOURCE]
    lab = start_old_group(start_lab, server, release, data=[data])
    ask(lab, f"__import__('signal').signal(15, lambda *_: [os.mkdir('{data}/saved'), os._exit(0)])")
    end_old_group(lab)
    if release == "0.2.0":
        assert all("has several processes" in said for said in upgrade(lab, code=1))
        return
    assert all("how the others ended" in said for said in upgrade(lab, code=1))
    upgrade(lab, "--kill")
    serve(lab)
    assert ask(lab, f"os.path.exists('{data}/saved')") == "True"


@each_release
def test_a_server_is_not_killed_unless_the_operator_says_so(start_lab, data, release):
    """The old `restart` would kill it after 10 s."""
    lab = start_old_group(start_lab, EVALUATOR, release, data=[data], set=['stop_timeout="1s"'])
    ask(lab, "[(signal := __import__('signal')).signal(15, signal.SIG_IGN), signal.signal(10, "
        "lambda *_: [__import__('time').sleep(11), os.mkdir('saved'), os._exit(0)])]")
    end_old_group(lab)
    assert all("was left running" in said for said in upgrade(lab, code=1))
    with editing(lab) as config:
        config["group"][0]["stop_timeout"] = "60s"
    upgrade(lab, "--signal", "USR1")
    serve(lab)
    assert ask(lab, "os.listdir()") == "['saved']"


@each_release
def test_a_server_that_spins_can_be_killed(start_lab, data, release):
    lab = start_old_group(start_lab, EVALUATOR, release, data=[data], set=['stop_timeout="1s"'])
    with lab.connect(7000) as client:
        evaluate(client, "os.mkdir('kept')")
        client.sendall(b"any(iter(int, 1))\n")
        wait_for(lambda: any(each["server"]["stuck"] for each in lab.group()["replicas"]), "a spin")
    end_old_group(lab)
    assert all("killing the server" in said for said in upgrade(lab, "--kill", "--force"))
    serve(lab)
    assert ask(lab, "os.listdir()") == "['kept']"


@since_0_3
def test_a_replayed_computation_is_waited_for(start_lab, data, release):
    lab = start_old_group(start_lab, EVALUATOR, release, data=[data], set=['stop_timeout="1s"'])
    with lab.connect(7000, timeout=120) as client:
        began = time.monotonic()
        evaluate(client, "sum(range(20_000_000))")
        evaluate(client, f"sum(range({int(20_000_000 * 15 / (time.monotonic() - began))}))")
        evaluate(client, "os.mkdir('kept')")
    end_old_group(lab)
    upgrade(lab, "--kill", timeout=110)
    serve(lab)
    assert ask(lab, "os.listdir()") == "['kept']"


REFUSES_ONCE = ("(signal := __import__('signal')).signal(15, lambda *_: signal.signal(15, lambda "
                "*_: [__import__('time').sleep(2), os.mkdir('saved'), os._exit(0)]))")


@since_0_3
def test_a_stop_that_the_server_once_refused_is_asked_for_again(start_lab, data, release):
    lab = start_old_group(start_lab, EVALUATOR, release, data=[data], set=['stop_timeout="1s"'])
    ask(lab, REFUSES_ONCE)
    lab.run(old_programs(release) / "understudy", "restart", "--config", lab.config, on="router",
            check=False)
    end_old_group(lab)
    with editing(lab) as config:
        config["group"][0]["stop_timeout"] = "6s"
    upgrade(lab)
    serve(lab)
    assert ask(lab, "os.listdir()") == "['saved']"


def test_a_signal_is_repeated_only_on_request(start_lab, data):
    lab = start_old_group(start_lab, EVALUATOR, data=[data], set=['stop_timeout="1s"'])
    ask(lab, REFUSES_ONCE)
    end_old_group(lab)
    upgrade(lab, code=1)
    assert all("has had SIGTERM" in said and "--signal-again" in said
               for said in upgrade(lab, code=1))
    with editing(lab) as config:
        config["group"][0]["stop_timeout"] = "60s"
    upgrade(lab, "--signal-again")
    serve(lab)
    assert ask(lab, "os.listdir()") == "['saved']"


def signaller(lab):
    logs = {name: state(lab, name) / "upgrade/old-replica.log" for name in REPLICAS}
    return next((name for name, log in logs.items()
                 if log.exists() and "stopping the server" in log.read_text()), None)


@since_0_3
@pytest.mark.parametrize("paused", ["command", pytest.param("machine", marks=pytest.mark.slow)])
def test_going_back_leaves_no_stop_that_keeps_a_crashed_server_down(start_lab, data, release,
                                                                    paused):
    """The upgrade that sends the signal is paused. With its replica, the primary changes too."""
    lab = start_old_group(start_lab, EVALUATOR, release, data=[data], set=['stop_timeout="1s"'])
    ask(lab, "(signal := __import__('signal')).signal(15, signal.SIG_IGN), "
        "__import__('subprocess').Popen(['sleep', '1000']).pid")
    end_old_group(lab)
    running = {name: spawn_upgrade(lab, name, "--timeout", 60) for name in REPLICAS}
    slow = running[wait_for(lambda: signaller(lab), "the signal", 60)].pid
    pids = [slow] if paused == "command" else family_of(slow)
    for number, seconds in (signal.SIGSTOP, 6), (signal.SIGCONT, 0):
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)
        time.sleep(seconds)
    finish(running.values(), 1)
    run_old(lab, *REPLICAS, "g1")
    wait_for(lambda: lab.group()["state"] == "protected", "the old release")
    ask(lab, "__import__('time').sleep(1.5), os.abort()")
    wait_for(lambda: lab.group()["replicas"][0]["server"]["starts"] == 2, "the next start")


def test_a_server_behind_a_shell_is_not_killed_silently(start_lab, data, tmp_path):
    script = tmp_path / "start-server"
    script.write_text('#!/bin/sh\n/usr/bin/python3 -c "$1"\ntrue\n')
    script.chmod(0o755)
    lab = start_old_group(start_lab, [script, SOURCE], data=[data])
    ask(lab, "os.mkdir('kept')")
    end_old_group(lab)
    with editing(lab) as config:
        config["group"][0] |= {"command": [script.name, SOURCE],
                               "environment": {"PATH": str(tmp_path)}}
    assert all("started by a script" in said for said in upgrade(lab, code=1))
    assert all("were killed with it" in said for said in upgrade(lab, "--kill"))
    serve(lab)
    assert ask(lab, "os.listdir()") == "['kept']"


def test_a_server_that_does_not_start_keeps_its_files_and_sees_the_hosts(start_lab, data, tmp_path):
    """The folder of a host file lies in /tmp, where the volume has a copy of it."""
    (tmp_path / "of the host").write_text("seen")
    lab = start_old_group(start_lab, EVALUATOR, data=[data])
    ask(lab, "os.mkdir('kept')")
    with editing(lab) as config:
        config["group"][0]["command"] = ["/bin/false"]
    lab.run(old_programs() / "understudy", "restart", "--config", lab.config, "--timeout", 1,
            on="router", check=False)
    assert lab.group()["replicas"][0]["server"]["starts"] > 1
    end_old_group(lab)
    upgrade(lab)
    serve(lab)
    assert ask(lab, f"os.listdir(), open('{tmp_path}/of the host').read()") == "(['kept'], 'seen')"


@needs_rdrand
@each_release
def test_a_server_that_is_not_deterministic_takes_force(start_lab, data, tmp_path, release):
    """Only the primary runs the draw that a client sees, and then the power fails."""
    (data / "kept").write_text("yes")
    lab = start_old_group(start_lab, misbehaving_server(tmp_path, "send-rdrand"), release,
                          data=[data])
    with lab.connect(7000) as client:
        for name in lab.backups():
            for runtime in lab.machine(name).processes()[1:]:
                os.kill(runtime, signal.SIGSTOP)
        client.send(b"?")
        client.recv(1)
        end_old_group(lab)
    assert all("Add --force" in said for said in upgrade(lab, code=1))
    upgrade(lab, "--force")
    serve(lab)
    lab.understudy("export", tmp_path / "out")
    assert (tmp_path / f"out{data}/kept").read_text() == "yes"


@since_0_3
def test_a_save_that_fails_at_once_is_reported(start_lab, release):
    source = f"import os, signal; signal.signal(15, lambda *_: os._exit(7))\n{SOURCE}"
    lab = start_old_group(start_lab, [*EVALUATOR[:-1], source], release)
    end_old_group(lab, "clean-stop")
    for said in upgrade(lab, "--kill"):
        assert "first process exited with status 7" in said or "no longer knows" in said
