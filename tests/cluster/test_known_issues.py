"""Bugs that are still open. Each test states what should hold, and its reason names the journal's
account. Only Missed counts as the expected failure, so a broken set-up still fails."""

import contextlib
import os
import signal
import time

import pytest
from evaluator import EVALUATOR, evaluate
from test_gateway_paths import logs_of_a_load_that_fills_every_path_alike
from test_keep_sessions import keep_sessions, start_forking
from test_witnesses import go_back, serves_nobody_for_a_while
from test_wrong_memory import keep_bytes, overwrite


class Missed(Exception):
    pass


def still_open(name):
    return pytest.mark.xfail(strict=True, raises=Missed, reason=f"journal/bugs/{name}.md")


def expect(condition, what):
    if not condition:
        raise Missed(what)


@contextlib.contextmanager
def missed_by(*failures):
    try:
        yield
    except failures as failure:
        raise Missed(repr(failure)) from failure


@still_open("restart-with-a-gateway-down-stalls")
def test_two_replicas_serve_after_one_crashes_with_a_gateway_down(start_lab):
    lab = start_lab(EVALUATOR, gateways=2)
    lab.route("g1")
    dead, other = lab.backups()
    with lab.connect(7000, timeout=5) as client:
        lab.crash(dead, "g2")
        lab.crash(other)
        lab.start(other)
        with missed_by(TimeoutError):
            assert evaluate(client, "1") == "1"


@still_open("new-gateways-held-packets-are-dropped")
def test_what_a_new_gateway_held_through_a_power_loss_is_delivered(start_lab):
    lab = start_lab(EVALUATOR, gateways=2)
    lab.route("g1")
    lab.run("sysctl", "net.ipv4.tcp_timestamps=0")
    with lab.connect(7000, timeout=5) as client:
        assert evaluate(client, "1") == "1"
        lab.crash("a", "b", "c", "g1", "g2")
        lab.start("g1", "g2")
        lab.route("g2")
        client.sendall(b"1 + 1\n")
        time.sleep(2)
        # From here on the client's timer is as good as backed off for ever.
        lab.run("nft", "add table ip t; add chain ip t out { type filter hook output priority 0; };"
                " add rule ip t out tcp dport 7000 tcp flags & psh != 0 drop")
        lab.start("a", "b", "c")
        lab.wait_ready()
        with missed_by(TimeoutError):
            assert client.recv(2) == b"2\n"


@still_open("two-old-disks-serve-until-the-gateway-returns")
def test_two_old_disks_do_not_serve_while_the_gateway_that_knows_is_away(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    go_back(lab, data, tmp_path)
    with missed_by(pytest.fail.Exception):
        serves_nobody_for_a_while(lab)


@pytest.mark.slow
@still_open("full-network-causes-a-needless-hand-over")
def test_a_load_that_fills_every_path_alike_moves_nothing(start_lab, data):
    """About one run in forty shows it."""
    for _ in range(300):
        logs = logs_of_a_load_that_fills_every_path_alike(start_lab, data)
        expect("lossy or slow" not in logs, "a hand-over")


@pytest.mark.slow
@still_open("primary-alone-answers-from-wrong-memory")
def test_a_primary_whose_backups_lag_answers_nobody_from_wrong_memory(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=20) as client:
        address = keep_bytes(client)
        primary, backups = lab.primary(), lab.backups()
        for pid in [pid for name in backups for pid in lab.machine(name).processes()[1:]]:
            os.kill(pid, signal.SIGSTOP)
        assert overwrite(lab.machine(primary), address, b"good", b"evil")
        with contextlib.suppress(TimeoutError):
            expect(evaluate(client, "kept.value") == "b'good'", "the wrong bytes were served")


SILENT_STORE = """
import os, socket
ours, theirs = socket.socketpair()
if os.fork() == 0:
    for count in range(1, 100): theirs.recv(1), open("/tmp/count", "w").write(str(count))
add = lambda: ours.send(b"!") and __import__("time").sleep(0.1) or open("/tmp/count").read()
"""


@still_open("keeping-sessions-doubles-a-silent-store")
def test_old_and_new_sessions_have_one_store_that_never_answers(start_lab, tmp_path):
    lab = start_forking(start_lab, tmp_path / "families", first=SILENT_STORE)
    with lab.connect(7000, timeout=60) as old:
        assert evaluate(old, "add()") == "1"
        keep_sessions(lab, check=False)
        with lab.connect(7000, timeout=60) as new:
            expect(evaluate(new, "add()") == "2", "a second store")
