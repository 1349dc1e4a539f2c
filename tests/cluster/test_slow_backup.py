"""Backups that are slow, or at the end of a slow or broken path."""

import os
import signal
import time

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.load import Load
from harness.servers import diod, redis
from harness.usage import thread_use
from test_log_room import store

PROMISED_PAUSE = 1.5


@pytest.mark.timed
def test_an_earlier_cut_between_the_backups_does_not_slow_it(start_lab, data):
    lab = start_lab(redis(data))
    near, far = lab.backups()
    with Load(lab, redis(data), connections=200) as load:
        # Long enough for their idle data link to lose packets, and too short to end it.
        lab.command("cut", "--from", far, "--to", near)
        time.sleep(1.3)
        lab.command("heal")
        time.sleep(0.5)
        lab.command("shape", "--to", far, "--delay", 100)
        time.sleep(0.6)
        lab.crash()
        time.sleep(2)
        load.finish().check()


@pytest.mark.timed
def test_the_idle_link_to_a_distant_backup_fills_in_time(start_lab, data):
    lab = start_lab(diod(data))
    with Load(lab, diod(data), connections=1500) as load:
        lab.shape(to=lab.backups()[0], delay_ms=140)
        time.sleep(1.5)
        lab.crash()
        time.sleep(2)
        load.finish().check()


@pytest.mark.timed
def test_replicas_link_up_over_a_round_trip_of_more_than_a_second(start_lab, data):
    server = redis(data)
    lab = start_lab(server)
    near, far = lab.backups()
    with lab.connect(server.port, timeout=60) as client:
        lab.crash(far)
        lab.shape(source=lab.primary(), to=far, delay_ms=1200)
        lab.start(far)
        lab.wait_ready()
        lab.crash(near)
        client.sendall(b"PING\r\n")
        assert client.recv(7) == b"+PONG\r\n"


@pytest.mark.timed
def test_a_backup_is_not_ready_while_a_working_gateway_cannot_reach_it(start_lab, data):
    lab = start_lab(redis(data), gateways=2)
    lab.cut(source="g1", to=lab.backups()[0])
    wait_for(lambda: "fewer gateways" in str(lab.group()), "the status to say so")
    assert lab.group()["state"] == "degraded"


@pytest.mark.timed
def test_status_says_when_a_backup_cannot_keep_up(start_lab):
    lab = start_lab(EVALUATOR)
    slow = lab.backups()[0]
    processes = lab.machine(slow).processes()[1:]
    for process in processes:
        os.kill(process, signal.SIGSTOP)
    with lab.connect(7000, timeout=60) as client:

        def is_named():
            evaluate(client, "sum(range(5_000_000))")
            return f"{slow}'s machine is too slow" in lab.understudy("status", check=False).stdout

        wait_for(is_named, "status to name the machine", 90)
    for process in processes:
        os.kill(process, signal.SIGCONT)
    lab.wait_ready()
    wait_for(lambda: "too slow" not in lab.understudy("status", check=False).stdout, "its end")


@pytest.mark.timed
def test_a_frozen_backup_leaves_a_busy_server_no_time_idle(start_lab):
    lab = start_lab(EVALUATOR)
    frozen = lab.backups()[0]
    for process in lab.machine(frozen).processes()[1:]:
        os.kill(process, signal.SIGSTOP)

    def replica(field, value):
        return next(each for each in lab.group()["replicas"] if each[field] == value)

    def works_most_of_the_time():
        processes = lab.machine(lab.primary()).processes()[1:]

        def seconds_worked():
            return max(use.cpu_seconds + use.queued_seconds
                       for use in thread_use(processes).values())

        start, before = time.monotonic(), seconds_worked()
        time.sleep(5)
        return seconds_worked() - before > 0.6 * (time.monotonic() - start)

    with lab.connect(7000) as client:
        client.sendall(b"all(os.stat('.') for _ in iter(int, 1))\n")
        wait_for(lambda: replica("name", frozen)["lag_ms"] > 1000, "the backup to lag")
        wait_for(works_most_of_the_time, "the server to rest for well under half the time", 15)


@pytest.mark.timed
@pytest.mark.parametrize("victim", ["primary", "backup"])
@pytest.mark.parametrize("place", [0, 1])
def test_a_crash_beside_a_backup_that_is_far_behind_keeps_the_bound(start_lab, data, victim, place):
    lab = start_lab(redis(data))
    lab.understudy("switchover", "--to", "b")  # So one backup dials it, and it dials the other.
    lab.wait_ready()
    laggard, other = "ac"[place], "ca"[place]
    lab.run("nft", "-f", "-", on=laggard, input=(
        "table ip t { chain in { type filter hook input priority 0; "
        "meta length > 1400 limit rate over 2 mbytes/second drop; }; }"))
    with lab.connect(6379, timeout=60) as client:
        store(client, 40)
        dead = lab.primary() if victim == "primary" else other
        lab.crash(dead)
        client.settimeout(PROMISED_PAUSE)
        client.sendall(b"INCR n\r\n")
        assert client.recv(4) == b":1\r\n"

        # What the laggard stored must join what the dead replica has.
        [survivor] = set("abc") - {laggard, dead}
        lab.crash(survivor)
        lab.run("nft", "flush ruleset", on=laggard)
        lab.start(dead)
        client.settimeout(60)
        client.sendall(b"INCR n\r\n")
        assert client.recv(4) == b":2\r\n"
