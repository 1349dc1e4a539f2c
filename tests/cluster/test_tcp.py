"""Bad networks and bad clients, against the whole system. tests/tcp_peers goes through TCP's states
and options in more detail, with the stack alone."""

import socket
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness.lab import wait_for
from harness.load import Load
from harness.servers import redis

FORGER = Path(__file__).with_name("forged_packets.py")
# Under loss, a client's own timers set the pause.
LOSSY_PAUSE_MS = 15000


def counters(lab, machine):
    """The kernel's, for TCP and routing."""
    found = {}
    lines = lab.run("cat", "/proc/net/snmp", "/proc/net/netstat", on=machine).stdout.splitlines()
    for names, values in zip(lines[::2], lines[1::2]):
        if names.startswith(("Tcp", "IpExt")):
            found.update(zip(names.split()[1:], map(int, values.split()[1:])))
    return found


def primary_memory_mb(lab):
    """Of the replica's process, which holds the stack."""
    status = Path(f"/proc/{lab.machine(lab.primary()).pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) / 1024


def crash_under_load(lab, server, max_pause_ms=1500, connections=100, **options):
    with Load(lab, server, connections=connections, **options) as load:
        lab.crash()
        load.wait_until_flowing()
        time.sleep(0.5)
        return load.finish().check(max_pause_ms)


def ask(connection, request, reply):
    connection.sendall(request)
    assert connection.makefile("rb").read(len(reply)) == reply


def store(connection, value):
    """Returns what `GET v` will answer."""
    bulk = b"$%d\r\n%s\r\n" % (len(value), value)
    ask(connection, b"*3\r\n$3\r\nSET\r\n$1\r\nv\r\n" + bulk, b"+OK\r\n")
    return bulk


@pytest.mark.timed
@pytest.mark.parametrize("turned_off", [["sack"], ["sack", "timestamps", "window_scaling"]],
                         ids="-".join)
def test_clients_without_options_survive_a_crash(start_lab, server, turned_off):
    lab = start_lab(server)
    for option in turned_off:
        lab.run("sh", "-c", f"echo 0 > /proc/sys/net/ipv4/tcp_{option}")
    crash_under_load(lab, server)


@pytest.mark.timed
def test_distant_clients_survive_a_crash_and_drop_no_timestamp(start_lab, server):
    lab = start_lab(server)
    lab.shape("client", delay_ms=50)
    crash_under_load(lab, server, max_pause_ms=3000)
    seen = counters(lab, "client")
    assert (seen["PAWSEstab"], seen["EstabResets"]) == (0, 0)


@pytest.mark.parametrize("delay_ms, loss_percent", [(50, 1), (1, 5)])
def test_a_crash_during_loss_recovery(start_lab, server, delay_ms, loss_percent):
    lab = start_lab(server, no_offload=True)
    lab.shape("client", delay_ms=delay_ms, loss_percent=loss_percent)
    crash_under_load(lab, server, LOSSY_PAUSE_MS, upload_mb=0.1, download_mb=0.1)


def test_a_routers_report_of_a_narrow_path_reaches_each_primary(start_lab, data):
    lab = start_lab(redis(data), client_mtu=1280)
    # The client asks for segments that its link cannot carry.
    lab.run("sh", "-c", "ip route change $(ip route show default) advmss 1460")
    with lab.connect(6379) as connection:
        reply = store(connection, bytes(range(256)) * 4000)
        ask(connection, b"GET v\r\n", reply)
        lab.crash()
        ask(connection, b"GET v\r\n", reply)
        with lab.connect(6379) as newcomer:
            ask(newcomer, b"GET v\r\n", reply)


@pytest.mark.timed
def test_thousands_connect_at_once(start_lab, data):
    server = redis(data)
    lab = start_lab(server)
    crash_under_load(lab, server, connections=5000, connect_window=5000, upload_mb=1, download_mb=1)


@pytest.mark.timed
@pytest.mark.parametrize("kind", ["flood", "malformed"])
def test_forged_packets_hurt_no_real_client(start_lab, data, kind):
    server = redis(data)
    lab = start_lab(server)
    with Load(lab, server, connections=100) as load:
        before = primary_memory_mb(lab)
        forgers = [lab.spawn(sys.executable, FORGER, kind, server.port) for _ in range(2)]
        if kind == "flood":
            wait_for(lambda: counters(lab, "router")["InNoRoutes"] > 20000,
                     "answers to 20,000 forged SYNs")
        for _ in range(2):
            time.sleep(2)
            with lab.connect(server.port) as newcomer:
                ask(newcomer, b"PING\r\n", b"+PONG\r\n")
            assert primary_memory_mb(lab) < before + 150
            [crashed] = lab.crash()
            load.wait_until_flowing()
            lab.start(crashed)
            lab.wait_ready()
        assert [forger.poll() for forger in forgers] == [None, None]
        load.finish().check()


@pytest.mark.timed
def test_clients_that_never_read_hold_up_nobody_and_can_read_after_a_crash(start_lab, data):
    server = redis(data)
    lab = start_lab(server)
    with Load(lab, server, connections=100) as load, ExitStack() as stack:
        reply = store(stack.enter_context(lab.connect(6379)), bytes(range(256)) * 4000)
        before = primary_memory_mb(lab)
        idlers = [stack.enter_context(lab.connect(6379)) for _ in range(200)]
        for idler in idlers:
            idler.sendall(b"GET v\r\n")
        for idler in idlers:
            idler.recv(1, socket.MSG_PEEK)
        time.sleep(1)
        assert primary_memory_mb(lab) < before + 150
        lab.crash()
        load.wait_until_flowing()
        for idler in idlers:
            ask(idler, b"", reply)
        load.finish().check()
