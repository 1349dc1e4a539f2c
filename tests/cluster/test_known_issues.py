"""Bugs that are still open. Each test states what should hold, and its reason names the journal's
account. Only Missed counts as the expected failure, so a broken set-up still fails."""

import contextlib

import pytest
from evaluator import EVALUATOR, evaluate

MIB = 1 << 20
PROMISED_PAUSE = 1.5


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


def drop(lab, machine, match):
    rules = f"table ip t {{ chain in {{ type filter hook input priority 0; {match} drop; }}; }}"
    lab.run("nft", "-f", "-", input=rules, on=machine)


def store(connection, mebibytes=1):
    for _ in range(mebibytes):
        connection.sendall(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n%b\r\n" % (MIB, bytes(MIB)))
        assert connection.recv(5) == b"+OK\r\n"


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
