"""A server that is several programs: their deaths, a runaway worker, and code that is replaced."""

import contextlib
import os
import shutil
import signal
import time
from pathlib import Path

from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for

PATIENCE = 120

# A process for each client.
FORKING = ["/usr/bin/python3", "-c", """
import os, socket
listener = socket.create_server(("", 7000))
while True:
    with listener.accept()[0] as client:
        if os.fork() == 0:
            for line in client.makefile():
                client.sendall(f"{eval(line)}\\n".encode())
            os._exit(0)
"""]


def server_of(lab):
    group = lab.led_group()
    return next(each for each in group["replicas"] if each["name"] == group["primary"])["server"]


def said(lab, verb):
    return lab.understudy(verb, check=False).stdout


def test_a_syslog_daemon_is_started_again_and_named(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data], set=[
        f'daemons = [["busybox", "syslogd", "-O", "{data}/messages"], '
        """["sh", "-c", "trap '> stopped; exit' TERM; > ready; sleep 1000 & wait"]]"""])
    with lab.connect(7000, timeout=PATIENCE) as session:
        def logs(word):
            evaluate(session, f"__import__('syslog').syslog('{word}')")
            return evaluate(session, f"'{word}' in os.popen('cat messages').read()") == "True"

        wait_for(lambda: logs("first"), "the daemon", PATIENCE)
        lab.start(*lab.wipe("primary"))
        lab.wait_ready(PATIENCE)
        evaluate(session, "os.system('kill -9 $(pidof busybox)')")
        wait_for(lambda: logs("second"), "the daemon's return", PATIENCE)
        wait_for(lambda: "daemon busybox has been started 2 times" in said(lab, "status"), "a note")
        assert [each["starts"] for each in server_of(lab)["daemons"]] == [2, 1]
        wait_for(lambda: "ready" in evaluate(session, "os.listdir()"), "the other daemon")
    lab.understudy("restart")
    with lab.connect(7000, timeout=PATIENCE) as session:
        assert "stopped" in evaluate(session, "os.listdir()")
    assert not any(each["divergences"] for each in lab.group()["replicas"])


def test_a_daemon_that_is_down_or_replaced_is_named(start_lab, tmp_path):
    program = Path(shutil.copy("/usr/bin/sleep", tmp_path / "helper"))
    lab = start_lab(EVALUATOR, set=[f'daemons = [["{program}", "1000"]]'])
    with lab.connect(7000, timeout=PATIENCE) as session:
        wait_for(lambda: evaluate(session, "os.system('pidof helper')") == "0", "the daemon")
        assert server_of(lab)["replaced_files"] == []
        Path(shutil.copy("/usr/bin/false", tmp_path / "new")).replace(program)
        lab.understudy("reload")
        for verb in ("status", "doctor"):
            wait_for(lambda: f"replaced on the primary's host: {program}." in said(lab, verb),
                     verb, PATIENCE)

        evaluate(session, "os.system('kill $(pidof helper)')")
        wait_for(lambda: "daemon helper is down" in lab.group()["why"], "its death", PATIENCE)
        refused = server_of(lab)["refused_calls"]
        evaluate(session, "[socket.socket().connect_ex(('127.0.0.1', 1)) for _ in range(3)]")
        wait_for(lambda: server_of(lab)["refused_calls"] == refused + 3, "the count")


def test_a_worker_that_only_lacks_a_processor_is_not_killed(start_lab):
    lab = start_lab(FORKING, set=['computation_limit = "2s"'])

    def send_to_runtimes(number):
        for pid in [pid for name in "abc" for pid in lab.machine(name).processes()[1:]]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    with lab.connect(7000, timeout=PATIENCE) as worker:
        assert evaluate(worker, "(select := __import__('select').select) and 1") == "1"
        worker.sendall(b"client.send(b'!') and any(select([client], [], [], 0)[0]"
                       b" for _ in iter(lambda: sum(range(50_000)), 0))\n")
        assert worker.recv(1) == b"!"
        send_to_runtimes(signal.SIGSTOP)
        time.sleep(4)
        send_to_runtimes(signal.SIGCONT)
        assert evaluate(worker, "__import__('signal').pause()") == "True"


# 1: inc %rax; jmp 1b. Generated code gets no counting point, so nothing is logged meanwhile.
ENDLESS = ("(c := __import__('ctypes'), page := __import__('mmap').mmap(-1, 4096, 2, 7),"
           " page.write(bytes.fromhex('48ffc0ebfb')),"
           " c.CFUNCTYPE(None)(c.addressof(c.c_char.from_buffer(page)))())")


def test_a_computation_before_a_replay_is_no_outage(start_lab):
    lab = start_lab(FORKING, set=['computation_limit = "12s"', 'restart_after_outage = "10s"'])
    with lab.connect(7000, timeout=PATIENCE) as other, \
            lab.connect(7000, timeout=PATIENCE) as runaway:
        assert evaluate(other, "1") == evaluate(runaway, "1") == "1"
        assert evaluate(runaway, ENDLESS) == ""
        assert evaluate(other, "__import__('time').sleep(1)") == "None"
    assert server_of(lab)["starts"] == 1


def test_a_worker_that_computes_for_ever_costs_only_its_own_session(start_lab):
    lab = start_lab(FORKING, set=['computation_limit = "2s"'])
    with lab.connect(7000, timeout=PATIENCE) as other, \
            lab.connect(7000, timeout=PATIENCE) as runaway:
        secret = evaluate(other, "(secret := os.urandom(8).hex())")
        assert evaluate(runaway, "sum(iter(lambda: 1, 0))") == ""
        assert evaluate(other, "secret") == secret
    assert "`computation_limit`" in server_of(lab)["last_kill"]
    assert server_of(lab)["starts"] == 1
