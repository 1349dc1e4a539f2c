"""Open bugs that end a session or give a wrong answer, marked as in test_known_issues.py."""

import contextlib
import socket
import struct
import time

from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from test_known_issues import expect, missed_by, still_open
from test_upgrade_saves import on_stop
from upgrading import REPLICAS, end_old_group, spawn_upgrade, start_old_group


def read_clock(client, name):
    return float(evaluate(client, f"__import__('time').{name}()"))


def retransmission_timeout(client):
    return struct.unpack("8xI", client.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 12))[0] / 1e6


@still_open("outage-parts-the-servers-clocks")
def test_both_of_the_servers_clocks_tell_the_same_of_an_outage(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=120) as client:
        def boot_time():
            return float(evaluate(client, "(time := __import__('time')).time() - time.monotonic()"))

        before = boot_time()
        lab.pause("a", "b", "c")
        time.sleep(5)
        lab.resume("a", "b", "c")
        lab.wait_ready()
        expect(boot_time() - before < 2, "a lease by the time of day has lost the outage")


@still_open("backed-off-client-is-timed-out")
def test_a_clients_back_off_after_an_outage_does_not_count_against_it(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=120) as client:
        before = read_clock(client, "monotonic")
        lab.crash("g1")
        client.sendall(b" ")
        wait_for(lambda: retransmission_timeout(client) > 12, "the client to back off", 120)
        lab.start("g1")
        expect(read_clock(client, "monotonic") - before < 2, "the server saw a long silence")


@still_open("upgrade-misses-a-wrapped-servers-failed-save")
def test_an_upgrade_asks_if_a_wrapped_server_fails_to_save(start_lab, data):
    lab = start_old_group(start_lab, ["flock", data / "lock", *EVALUATOR], "0.4.0", data=[data])
    on_stop(lab, 0, "os._exit(3)")
    end_old_group(lab)
    upgrades = [spawn_upgrade(lab, name, "--timeout", 60) for name in REPLICAS]
    expect([each.wait(120) for each in upgrades] == [1, 1, 1], "it went on")


IMPATIENT = """
import socket, threading
def serve(client):
    with client:
        while request := client.recv(1):
            sum(range(2_000_000))
            client.send(request)
            if request == b"2":
                everyone.wait()
                client.send(b"!")
                client.settimeout(0.3)
listener, everyone = socket.create_server(("", 7000)), threading.Barrier(100)
while True:
    threading.Thread(target=serve, args=listener.accept()[:1]).start()
"""


@still_open("timers-overtake-hidden-input")
def test_no_read_times_out_while_its_input_waits_for_a_turn(start_lab):
    lab = start_lab(["/usr/bin/python3", "-c", IMPATIENT])
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(lab.connect(7000, timeout=300)) for _ in range(100)]

        def hear_after(request):
            for client in clients:
                client.sendall(request)
            return {client.recv(1) for client in clients}

        assert [hear_after(each) for each in (b"1", b"2", b"")] == [{b"1"}, {b"2"}, {b"!"}]
        with missed_by(ConnectionError):
            expect(hear_after(b"3") == {b"3"}, "the server gave up on some")
