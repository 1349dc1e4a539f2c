"""The server is started, signalled and stopped as its systemd unit would have it."""

import shlex
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.servers import diod, redis
from operating import editing


def wrapped(command):
    """A start script that stays, because it has more to do afterwards."""
    return ["/bin/sh", "-c", shlex.join(map(str, command)) + "; echo ended"]


def ask_redis(lab, *words):
    return lab.run("redis-cli", "-h", "server", *words).stdout.strip()


def server_of(lab):
    group = lab.led_group()
    return next(each["server"] for each in group["replicas"] if each["name"] == group["primary"])


def start_child(connection, *statements):
    """Has the evaluator start a process, which runs these and then sleeps."""
    program = "\n".join(["import os, signal, time", *statements, "print(flush=True)",
                         "time.sleep(1000)"])
    return evaluate(connection, "(child := __import__('subprocess').Popen("
                    f"['python3', '-c', {program!r}], stdout=-1)).stdout.readline() and child.pid")


def on_signal(name, action):
    return f"signal.signal(signal.{name}, lambda *_: ({action}))"


def test_a_server_behind_a_start_script_is_reloaded_and_saves_its_state(start_lab, data):
    lab = start_lab(wrapped(redis(data, "--save", "3600 1").command), data=[data])
    assert ask_redis(lab, "SET", "kept", "yes") == "OK"
    lab.understudy("reload")
    assert ask_redis(lab, "GET", "kept") == "yes"
    assert server_of(lab)["starts"] == 1
    lab.understudy("restart")
    assert ask_redis(lab, "GET", "kept") == "yes"


def test_a_reload_reaches_the_handler_and_ends_nothing(start_lab):
    lab = start_lab(wrapped(EVALUATOR))
    with lab.connect(7000) as connection:
        evaluate(connection, "(heard := [], signal := __import__('signal'))")
        lab.understudy("reload")
        wait_for(lambda: "no process of the server handles SIGHUP" in lab.logs(), "a notice")
        evaluate(connection, "signal.signal(signal.SIGHUP, lambda *_: heard.append('HUP'))")
        lab.understudy("reload")
        wait_for(lambda: evaluate(connection, "heard") == "['HUP']", "the signal")


@pytest.mark.parametrize("wrapper", [
    ["/bin/bash", "-c", "trap 'echo ended' EXIT; \"$@\"", "bash"],
    ["/usr/bin/nohup", "/bin/sh", "-c", '"$@"; echo ended', "sh"],
    ["/usr/sbin/runuser", "-u", "nobody", "--"],
], ids=["exit-trap", "nohup", "runuser"])
def test_a_reload_passes_over_a_wrapper_that_only_seems_to_handle_it(start_lab, wrapper):
    lab = start_lab([*wrapper, *EVALUATOR], set=['user="root"', 'directory="/"'])
    with lab.connect(7000) as connection:
        evaluate(connection, "(heard := [], signal := __import__('signal'))")
        evaluate(connection, on_signal("SIGHUP", "heard.append('HUP')"))
        lab.understudy("reload")
        wait_for(lambda: evaluate(connection, "heard") == "['HUP']", "the signal")


def test_a_reload_reaches_a_script_that_has_a_trap_for_it(start_lab):
    script = 'trap : EXIT; trap \'kill -USR1 $!\' HUP; "$@" & while :; do wait; done'
    lab = start_lab(["/bin/bash", "-c", script, "bash", *EVALUATOR])
    with lab.connect(7000) as connection:
        evaluate(connection, "(heard := [], signal := __import__('signal'))")
        for name in ("SIGHUP", "SIGUSR1"):
            evaluate(connection, on_signal(name, f"heard.append('{name}')"))
        lab.understudy("reload")
        wait_for(lambda: evaluate(connection, "heard") == "['SIGUSR1']", "the signal")


def test_a_server_that_does_not_stop_is_killed_only_by_force(start_lab, data):
    """Redis refuses to stop while it cannot save."""
    (data / "dump.rdb").mkdir()
    lab = start_lab(redis(data, "--save", "3600 1", "--dbfilename", "other.rdb",
                          "--enable-protected-configs", "yes"))
    ask_redis(lab, "SET", "kept", "yes")
    assert ask_redis(lab, "CONFIG", "SET", "dbfilename", "dump.rdb") == "OK"
    with editing(lab) as config:
        config["group"][0]["stop_timeout"] = "1s"
    refused = lab.understudy("restart", check=False)
    assert refused.returncode == 1
    assert "redis-server (" in refused.stderr and "--force" in refused.stderr
    assert ask_redis(lab, "GET", "kept") == "yes"
    assert "has had its stop signal" in lab.understudy("status", check=False).stdout

    assert "killing the server" in lab.understudy("restart", "--force").stderr
    assert ask_redis(lab, "GET", "kept") == ""
    assert server_of(lab)["stopping"] is None


@pytest.mark.timed
def test_a_stop_reaches_every_process_once_and_waits_through_a_failover(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data], set=[f'directory="{data}"'])
    with editing(lab) as config:
        config["group"][0]["stop_signal"] = "USR2"
    with lab.connect(7000) as connection:
        child = start_child(connection, on_signal(
            "SIGUSR2", "print('begun', file=open('saved', 'a')), time.sleep(3), "
            "print('done', file=open('saved', 'a')), os._exit(0)"))
        evaluate(connection, f"os.kill({child}, {signal.SIGSTOP.value})")
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(lab.understudy, "restart")
        wait_for(lambda: server_of(lab).get("stopping") == f"python3 ({child})", "the stop")
        lab.crash()
        assert "kill" not in restart.result().stderr
    with lab.connect(7000) as connection:
        assert evaluate(connection, "open('saved').read().split()") == "['begun', 'done']"


def test_restarts_at_once_share_one_signal(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data], set=[f'directory="{data}"'])
    with lab.connect(7000) as connection:
        start_child(connection, on_signal(
            "SIGTERM", "print('begun', file=open('saved', 'a')), time.sleep(3), "
            "print('done', file=open('saved', 'a')), os._exit(0)"))
    with ThreadPoolExecutor() as pool:
        for restart in [pool.submit(lab.understudy, "restart") for _ in range(2)]:
            restart.result()
    with lab.connect(7000) as connection:
        assert evaluate(connection, "open('saved').read().split()") == "['begun', 'done']"


def test_a_save_that_begins_by_computing_gets_its_whole_time(start_lab):
    lab = start_lab(EVALUATOR, set=['stop_timeout="13s"'])
    with lab.connect(7000) as connection:
        evaluate(connection, "__import__('signal').signal(15, lambda *_: sum(range(10**15)))")
    began = time.monotonic()
    assert "killing" in lab.understudy("restart", "--force", timeout=120).stderr
    assert time.monotonic() - began >= 13


def test_an_outage_uses_up_none_of_the_time_to_stop(start_lab):
    lab = start_lab(EVALUATOR, set=['stop_timeout="20s"'])
    with lab.connect(7000) as connection:
        start_child(connection, on_signal("SIGTERM", "None"))
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(lab.understudy, "restart", "--force", timeout=120)
        wait_for(lambda: server_of(lab).get("stopping"), "the stop")
        time.sleep(8)
        lab.crash("a", "b", "c")
        began = time.monotonic()
        lab.start()
        restart.result()
    assert time.monotonic() - began >= 20


def test_a_restart_after_the_time_is_up_signals_again(start_lab):
    lab = start_lab(EVALUATOR, set=['stop_timeout="1s"'])
    with lab.connect(7000) as connection:
        start_child(connection, on_signal("SIGTERM", "signal.signal(15, signal.SIG_DFL)"))
    assert "has not stopped" in lab.understudy("restart", check=False).stderr
    wait_for(lambda: lab.understudy("restart", check=False).returncode == 0, "a second signal")


@pytest.mark.timed
def test_a_forced_restart_kills_nothing_that_it_has_not_signalled(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data], set=[f'directory="{data}"', 'stop_timeout="1s"'])
    with lab.connect(7000) as connection:
        start_child(connection, "save = lambda *_: (os.mkdir('saved'), os._exit(0))",
                    on_signal("SIGTERM", "signal.signal(15, save)"))
    # Then the stop that the next command joins is younger than its timeout.
    assert "has not stopped" in lab.understudy("restart", check=False).stderr
    with editing(lab) as config:
        config["group"][0]["stop_timeout"] = "5s"
    assert "killing" not in lab.understudy("restart", "--force").stderr
    with lab.connect(7000) as connection:
        assert evaluate(connection, "os.listdir()") == "['saved']"


@pytest.mark.parametrize("status", [0, 1])
def test_a_save_outlasts_a_first_process_that_ends_late(start_lab, data, status):
    lab = start_lab(EVALUATOR, data=[data], set=[f'directory="{data}"', 'stop_timeout="1s"'])
    with lab.connect(7000) as connection:
        evaluate(connection, "(signal := __import__('signal'), time := __import__('time'))")
        start_child(connection, on_signal(
            "SIGTERM", "print('begun', file=open('saved', 'a')), time.sleep(5), "
            "print('done', file=open('saved', 'a')), os._exit(0)"))
        evaluate(connection, on_signal("SIGTERM", f"time.sleep(2), os._exit({status})"))
    lab.understudy("restart", check=False)
    wait_for(lambda: server_of(lab)["starts"] == 2, "the next start")
    lab.wait_ready()
    with lab.connect(7000) as connection:
        assert evaluate(connection, "open('saved').read().split()") == "['begun', 'done']"


def test_a_stop_that_was_refused_does_not_keep_a_crashed_server_down(start_lab):
    lab = start_lab(EVALUATOR, set=['stop_timeout="1s"'])
    with lab.connect(7000) as connection:
        evaluate(connection, "(signal := __import__('signal')).signal(15, signal.SIG_IGN)")
        start_child(connection)
        assert "has not stopped" in lab.understudy("restart", check=False).stderr
        evaluate(connection, "__import__('time').sleep(1)")
        evaluate(connection, "os.abort()")
    wait_for(lambda: server_of(lab)["starts"] == 2, "the next start")


@pytest.mark.parametrize("child", ["session", "helper"])
def test_a_fork_that_merely_inherited_the_listener_is_not_taken_for_the_server(start_lab, child):
    lab = start_lab(EVALUATOR)
    closing = "os.close(client.fileno())" if child == "helper" else "0"
    with lab.connect(7000) as first:
        evaluate(first, f"os.fork() or ({closing}, __import__('time').sleep(1000))")
        if child == "session":
            first.sendall(b"os._exit(0)\n")
    if child == "helper":
        with lab.connect(7000) as second:
            evaluate(second, "os._exit(0)")
    wait_for(lambda: server_of(lab)["starts"] == 2, "the next start")


def test_a_child_that_does_not_listen_is_not_taken_for_the_server(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000) as connection:
        start_child(connection)
        evaluate(connection, "os._exit(0)")
    wait_for(lambda: server_of(lab)["starts"] == 2, "the next start")


def test_a_server_may_go_into_the_background_after_its_script_has_listened(start_lab):
    script = 'python3 -c "import socket; socket.create_server((\'\', 7000))"; "$@" &'
    lab = start_lab(["/bin/sh", "-c", script, "sh", *EVALUATOR])
    wait_for(lambda: lab.group()["state"] == "protected", "the server")
    with lab.connect(7000) as connection:
        assert evaluate(connection, "os.getppid()") == "1"
    assert server_of(lab)["starts"] == 1


def test_what_outlives_a_crash_may_save_and_is_then_killed_aloud(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data], set=[f'directory="{data}"', 'stop_timeout="2s"'])
    with lab.connect(7000) as connection:
        start_child(connection, on_signal(
            "SIGTERM", "time.sleep(0.5), print('yes', file=open('saved', 'w')), os._exit(0)"))
        deaf = start_child(connection, on_signal("SIGTERM", ""))
        evaluate(connection, "os.abort()")
    wait_for(lambda: server_of(lab)["starts"] == 2, "the next start")
    lab.wait_ready()
    assert f"killed python3 ({deaf}), which had not ended 2 s after" in lab.logs()
    assert "signal 6" in server_of(lab)["last_exit"]
    with lab.connect(7000) as connection:
        assert evaluate(connection, "open('saved').read().strip()") == "yes"


def test_diod_outlives_downloads_that_are_aborted(start_lab, data):
    def message(kind, body, tag=0):
        return struct.pack("<IBH", 7 + len(body), kind, tag) + body

    def text(value):
        return struct.pack("<H", len(value)) + value.encode()

    def open_file():
        connection = lab.connect(564)
        for kind, body in [(100, struct.pack("<I", 65536) + text("9P2000.L")),
                           (104, struct.pack("<Ii", 0, -1) + text("") + text(str(data)) + bytes(4)),
                           (110, struct.pack("<IIH", 0, 1, 1) + text("file")),
                           (12, struct.pack("<II", 1, 0))]:
            connection.sendall(message(kind, body))
            assert connection.recv(4096)[4] == kind + 1
        return connection

    def read(count, tag=0):
        return message(116, struct.pack("<IQI", 1, 0, count), tag)

    (data / "file").write_bytes(b"x" * 60000)
    lab = start_lab(diod(data))
    with open_file() as bystander:
        for _ in range(30):
            with open_file() as leaver:
                leaver.sendall(b"".join(read(60000, tag) for tag in range(64)))
        bystander.sendall(read(3))
        assert bystander.recv(4096).endswith(b"xxx")


@pytest.mark.parametrize("settings, handler", [([], "1"), (["ignore_sigpipe=false"], "0")])
def test_the_server_starts_as_a_service_does(start_lab, settings, handler):
    # Python sets SIGPIPE aside for itself, so the shell looks first.
    script = 'sh -c "kill -PIPE \\$\\$"; export IGNORED=$(($? == 0)); exec "$@"'
    lab = start_lab(["/bin/sh", "-c", script, "sh", *EVALUATOR], set=settings)
    with lab.connect(7000) as connection:
        assert evaluate(connection, "os.environ['IGNORED']") == handler
        assert evaluate(connection, "os.getpid() == os.getpgid(0) == os.getsid(0)") == "True"
        assert evaluate(connection, "os.setpgid(0, 0), os.setsid()") == "(None, None)"
        assert evaluate(connection, "oct(os.umask(0)), os.read(0, 1)") == "('0o22', b'')"
        assert evaluate(connection, "__import__('signal').pthread_sigmask(0, [])") == "set()"
        assert evaluate(connection, "{'HOME', 'USER', 'SHELL'} <= os.environ.keys()") == "True"


def test_a_job_that_a_client_left_listening_is_not_taken_for_the_server(start_lab):
    lab = start_lab(EVALUATOR)
    job = "import socket, time; kept = socket.create_server(('', 7001)); print(); time.sleep(999)"
    with lab.connect(7000, timeout=60) as connection:
        evaluate(connection, f"(job := __import__('subprocess').Popen(['{EVALUATOR[0]}', '-uc', "
                             f"{job!r}], stdout=-1)).stdout.readline()")
        connection.sendall(b"os._exit(0)\n")
        wait_for(lambda: any(each["server"]["starts"] == 2 for each in lab.group()["replicas"]),
                 "another start")
