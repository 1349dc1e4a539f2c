"""Bugs that are still open. Each test states what should hold, and its reason names the journal's
account. Only Missed counts as the expected failure, so a broken set-up still fails."""

import contextlib
import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import test_host_files
from evaluator import EVALUATOR, evaluate
from harness.lab import LabError, wait_for
from harness.servers import redis
from operating import editing, hang_up, spawn_node
from test_witnesses import read, write

start, scratch = test_host_files.start, test_host_files.scratch
faults, on_faulty_hosts = test_host_files.faults, test_host_files.on_faulty_hosts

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


def cut_between(lab, one, others):
    for other in others:
        lab.cut(source=one, to=other)
        lab.cut(source=other, to=one)


def store(connection, mebibytes=1):
    for _ in range(mebibytes):
        connection.sendall(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n%b\r\n" % (MIB, bytes(MIB)))
        assert connection.recv(5) == b"+OK\r\n"


def log_mebibytes(lab, name):
    folder = lab.machine(name).state_folder / "log"
    used = subprocess.run(["du", "-sm", folder], capture_output=True, text=True).stdout
    return int(used.split()[0])


@still_open("stuck-host-file-stalls-the-group")
def test_a_host_file_that_hangs_on_the_primary_is_read_elsewhere(on_faulty_hosts, faults, scratch):
    server = on_faulty_hosts
    lab = server.lab
    for backup in lab.backups():
        lab.crash(backup)
        lab.start(backup)
        lab.wait_ready()
    (faults / "inner.hang").touch()
    with ThreadPoolExecutor() as pool:
        read = pool.submit(server.read, scratch / "folder/inner")
        try:
            with missed_by(TimeoutError):
                assert read.result(timeout=5) == "inner"
        finally:
            (faults / "inner.hang").unlink()


@still_open("small-log-outgrows-its-allowance")
def test_a_small_log_keeps_to_its_allowance(start_lab, data):
    lab = start_lab(redis(data), set=['log_size = "32MiB"'])
    lab.crash("backup")
    with lab.connect(6379, timeout=60) as client:
        for _ in range(100):
            store(client, 8)
            expect(log_mebibytes(lab, lab.primary()) <= 48, "the log is within 1.5 log_size")


@still_open("long-rebuild-fills-the-disk")
def test_a_replica_that_waits_for_a_copy_keeps_a_bounded_log(start_lab, data):
    lab = start_lab(redis(data), set=['log_size = "16MiB"'])
    [empty] = lab.crash("backup")
    volume = lab.machine(empty).state_folder / "volume"
    for name in "files", "manifest":
        (volume / name).unlink()
    (volume / "files").mkdir()  # So no copy ever ends.
    lab.start(empty)
    with lab.connect(6379, timeout=60) as client:
        for _ in range(50):
            store(client, 8)
            expect(log_mebibytes(lab, empty) <= 128, "the log is bounded")


@still_open("slow-backup-never-catches-up")
def test_status_says_when_a_backup_cannot_keep_up(start_lab):
    lab = start_lab(EVALUATOR)
    slow = lab.backups()[0]
    processes = lab.machine(slow).processes()[1:]
    with lab.connect(7000, timeout=60) as client:
        for _ in range(25):
            for process in processes:
                os.kill(process, signal.SIGSTOP)
            evaluate(client, "sum(range(5_000_000))")
            for process in processes:
                os.kill(process, signal.SIGCONT)
    expect("too slow" in lab.understudy("status", check=False).stdout, "status names the machine")


@still_open("replaced-machine-takes-over-links")
def test_a_replaced_machine_that_boots_again_is_refused(start_lab):
    lab = start_lab(EVALUATOR, spares=1)
    with editing(lab) as config:  # Only the old machine reads this.
        config["group"][0]["replicas"][0]["address"] = lab.machine("spare1").address + ":7400"
    log = lab.folder / "a.log"
    spawn_node(lab, "replica", "a", "spare1", "--state", lab.machine("spare1").state_folder)
    wait_for(lambda: f"listens on {lab.machine('spare1').address}" in log.read_text(), "its start")
    with missed_by(LabError):
        wait_for(lambda: "does not list a" in log.read_text(), "its peers to refuse it", 3)


@still_open("cut-off-gateway-resets-a-resent-syn")
def test_a_gateway_that_is_cut_off_refuses_no_resent_syn(start_lab, data):
    lab = start_lab(redis(data), gateways=2)
    lab.route("g1")
    cut_between(lab, "g2", "abc")

    def relay(gateway):
        return lab.status()["gateways"][gateway]["groups"]["group1"]

    wait_for(lambda: relay(1)["refusing"], "g2 to give up")
    drop(lab, "client", "tcp flags & (syn | ack) == syn | ack")
    with ThreadPoolExecutor() as pool:
        connecting = pool.submit(lab.connect, 6379, timeout=20)
        wait_for(lambda: relay(0)["packets_in"], "the first SYN")
        lab.route("g2")
        with contextlib.suppress(TimeoutError):
            connecting.exception(timeout=8)
        lab.route("g1")
        lab.run("nft", "delete table ip t")
        with missed_by(ConnectionRefusedError):
            connecting.result().close()


@still_open("bad-link-to-a-gateway-pauses-clients")
def test_a_crawling_link_between_the_gateway_and_the_primary_is_got_round(start_lab, data):
    lab = start_lab(redis(data))
    with lab.connect(6379, timeout=PROMISED_PAUSE) as client:
        drop(lab, lab.primary(), f"ip saddr {lab.machine('g1').address} meta length > 1400")
        with missed_by(TimeoutError):
            store(client)


@still_open("crash-beside-a-laggard-misses-the-bound")
def test_a_crash_beside_a_backup_that_is_far_behind_keeps_the_bound(start_lab, data):
    lab = start_lab(redis(data))
    laggard, other = lab.backups()
    drop(lab, laggard, "meta length > 1400 limit rate over 2 mbytes/second")
    with lab.connect(6379, timeout=60) as client:
        store(client, 40)
        lab.crash(other)
        client.settimeout(PROMISED_PAUSE)
        client.sendall(b"PING\r\n")
        with missed_by(TimeoutError):
            assert client.recv(7) == b"+PONG\r\n"


@still_open("restart-with-a-gateway-down-stalls")
def test_two_replicas_serve_after_one_restarts_with_a_gateway_down(start_lab):
    lab = start_lab(EVALUATOR, gateways=2)
    lab.route("g1")
    dead, other = lab.backups()
    with lab.connect(7000, timeout=5) as client:
        lab.crash(dead, "g2")
        lab.stop(other)
        lab.start(other)
        with missed_by(TimeoutError):
            assert evaluate(client, "1") == "1"


@still_open("tools-pass-what-does-not-serve")
def test_history_outlasts_a_power_loss(start_lab):
    lab = start_lab(EVALUATOR)
    lab.understudy("switchover")

    def epochs():
        history = json.loads(lab.understudy("history", "--json").stdout)
        return {each["epoch"] for each in history["events"]}

    before = wait_for(lambda: len(epochs()) > 1 and epochs(), "the hand-over's record")
    lab.crash("a", "b", "c")
    lab.start()
    lab.wait_ready()
    expect(before <= epochs(), "the earlier takeovers are still listed")


@still_open("stand-in-gateway-takes-a-write-along")
def test_a_gateway_that_came_and_went_while_the_other_was_away_is_missed(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data], gateways=2)

    def list_gateways(gateways):
        with editing(lab) as config:
            before, config["gateway"] = config["gateway"], gateways or config["gateway"][:1]
        hang_up(lab, *(each.name for each in lab.nodes() if each.kind == "replica"))
        return before

    both = list_gateways(None)
    lab.route("g1")
    write(lab, data, "first")
    [away] = lab.crash("backup")
    lab.cut("g1")
    list_gateways(both)
    lab.route("g2")
    write(lab, data, "confirmed")
    lab.stop("g2")
    list_gateways(None)
    primary = lab.primary()
    [backup] = set("abc") - {primary, away}
    lab.crash(primary, backup)
    lab.wipe(backup)
    lab.heal()
    lab.route("g1")
    lab.start(backup, away)
    with contextlib.suppress(LabError):
        wait_for(lambda: lab.group().get("primary"), "a primary without the write", 20)
    lab.start(primary)
    expect(read(lab, data) == "confirmed", "the write is kept")


@still_open("image-leaves-out-empty-scratch-folders")
def test_an_export_keeps_an_empty_scratch_folder(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    lab.understudy("exec", "--", "sh", "-c", "mkdir -p /tmp/spool/incoming; : >/tmp/spool/index",
                   input="")
    lab.understudy("export", tmp_path / "out")
    [index] = (tmp_path / "out").glob(".scratch/**/spool/index")
    expect(index.with_name("incoming").is_dir(), "the tree is whole")
