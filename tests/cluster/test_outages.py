"""Time in which a client cannot be heard does not count against it."""

import os
import signal
import socket
import struct
import time
from subprocess import DEVNULL, PIPE

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import BUILD, wait_for
from harness.servers import redis
from lines import Lines
from operating import editing, hang_up

SEND_ON_RELOAD = "__import__('signal').signal(1, lambda *_: client.send(b'news'))"


@pytest.mark.timed
def test_keepalive_spares_a_client_through_an_outage(start_lab, data):
    """The second gateway has no path to the client. Redis would give up after 3 + 3 s."""
    lab = start_lab(redis(data, "--tcp-keepalive", "3"), gateways=2)
    lab.route("g1")
    lab.cut(source="g2", to="client")
    client = Lines(lab, 6379)
    client.connection.settimeout(60)
    assert client.ask("INCR count") == ":1"
    lab.stop("g1")
    time.sleep(8)
    lab.start("g1")
    lab.route("g1")
    wait_for(lambda: lab.group()["state"] == "protected", "the group")
    assert client.ask("INCR count") == ":2"


@pytest.mark.timed
def test_a_freeze_does_not_count_towards_the_user_timeout(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=60) as client:
        evaluate(client, "client.setsockopt(6, socket.TCP_USER_TIMEOUT, 8000)")
        evaluate(client, SEND_ON_RELOAD)
        lab.cut(source="g1", to="client")
        lab.understudy("reload")
        time.sleep(0.5)
        lab.pause(lab.primary(), lab.backups()[0])
        lab.heal()
        time.sleep(9)
        lab.resume()
        assert client.recv(4) == b"news"
        assert evaluate(client, "1 + 1") == "2"


@pytest.mark.timed
def test_an_outage_does_not_count_against_the_client_of_a_removed_gateway(start_lab):
    lab = start_lab(EVALUATOR, gateways=2)
    lab.route("g1")
    with lab.connect(7000, timeout=60) as client:
        evaluate(client, "client.setsockopt(6, socket.TCP_USER_TIMEOUT, 4000)")
        evaluate(client, SEND_ON_RELOAD)
        time.sleep(0.5)  # For its last acknowledgment.
        lab.route("g2")
        lab.stop("g1")
        with editing(lab) as config:
            del config["gateway"][0]
        hang_up(lab, *"abc")
        lab.crash("g2")
        lab.understudy("reload")
        time.sleep(6)
        lab.start("g2")
        lab.route("g2")
        assert client.recv(4) == b"news"


@pytest.mark.timed
def test_a_client_that_died_with_its_gateway_is_timed_out(start_lab, data):
    lab = start_lab(redis(data, "--tcp-keepalive", "1"), gateways=2)
    lab.route("g1")
    dead = Lines(lab, 6379)
    number = dead.ask("CLIENT ID")[1:]
    time.sleep(0.3)  # For its last acknowledgment.
    port = dead.connection.getsockname()[1]
    lab.run("nft", "add table ip t; add chain ip t out { type filter hook output priority 0; }; "
            f"add rule ip t out tcp sport {port} drop")
    lab.crash("g1")
    lab.route("g2")

    def is_listed():
        other = Lines(lab, 6379)
        with other.connection:
            return other.ask(f"CLIENT LIST ID {number}") != "$0"

    assert is_listed()
    wait_for(lambda: not is_listed(), "the server to drop it", 90)


@pytest.mark.parametrize("pathless", ["g2", "g3"])
def test_output_finds_the_gateway_that_reaches_the_client(start_lab, pathless):
    lab = start_lab(EVALUATOR, gateways=3)
    lab.route("g1")
    lab.cut(source=pathless, to="client")
    with lab.connect(7000, timeout=30) as client:
        evaluate(client, SEND_ON_RELOAD)
        lab.crash("g1")
        lab.understudy("reload")
        assert client.recv(4) == b"news"


def monotonic_time(client):
    return float(evaluate(client, "__import__('time').monotonic()"))


@pytest.mark.timed
@pytest.mark.parametrize("fault", ["gateway", "servers"])
def test_the_servers_clock_stands_while_the_group_is_down(start_lab, fault):
    lab = start_lab(EVALUATOR)
    servers = [process for name in "abc" for process in lab.machine(name).processes()[1:]]
    with lab.connect(7000, timeout=60) as client:
        began, before = time.monotonic(), monotonic_time(client)
        if fault == "gateway":
            lab.pause("g1")
        for process in servers if fault == "servers" else []:
            os.kill(process, signal.SIGSTOP)
        wait_for(lambda: lab.group()["state"] == "down", "the outage")
        time.sleep(5)
        lab.resume()
        for process in servers:
            os.kill(process, signal.SIGCONT)
        assert monotonic_time(client) - before < time.monotonic() - began - 4


def test_commands_have_their_timers_without_a_gateway(start_lab):
    lab = start_lab(EVALUATOR)
    lab.stop("g1")
    wait_for(lambda: lab.group()["state"] == "down", "the outage")
    lab.understudy("exec", "--", "sleep", "1", input="")


def test_commands_and_a_restart_end_though_clients_wait_for_a_gateway(start_lab):
    lab = start_lab(["/bin/sh", "-c", 'sleep 0.2; exec "$@"', "sh", *EVALUATOR])
    with lab.connect(7000, timeout=60) as client:
        evaluate(client, "1")
        lab.stop("g1")
        wait_for(lambda: lab.group()["state"] == "down", "the outage")
        lab.understudy("exec", "--", "dd", "if=/dev/zero", "of=/tmp/x", "bs=50M", "count=1",
                       input="")
        lab.understudy("exec", "--", "sh", "-ec", "sleep 0.5; timeout 0.1 tail -f /dev/null || "
                       "python3 -c 'import time; time.sleep(0.1)'", input="")
        lab.understudy("restart")
        lab.understudy("exec", "--", "sleep", "1", input="")


@pytest.mark.parametrize("twist", ["command", "outbound", "idle gateway", "refused stop"])
def test_the_servers_clock_stands_for_every_peer_that_no_gateway_carries(start_lab, twist):
    lab = start_lab(EVALUATOR, set=['outbound = ["0.0.0.0/0:80"]', 'stop_timeout = "1s"'])

    def uptime():
        return float(lab.understudy("exec", "--", "python3", "-c",
                                    "import time; print(time.monotonic())", input="").stdout)

    with lab.connect(7000, timeout=60) as client:
        evaluate(client, "1")
        if twist == "command":
            lab.spawn(lab.program, "exec", "--", "sleep", "1000", on="router", stdin=DEVNULL)
        if twist == "refused stop":
            evaluate(client, "__import__('signal').signal(15, lambda *_: None)")
            assert "Nothing was killed" in lab.understudy("restart", check=False).stderr
        if twist == "outbound":
            peer = lab.spawn("python3", "-uc", "import socket, time\n"
                             "print(port := socket.create_server(('', 80))); time.sleep(1000)",
                             on="client", stdout=PIPE)
            peer.stdout.readline()
            evaluate(client,
                     f"(own := socket.create_connection(('{client.getsockname()[0]}', 80)))")
            client.shutdown(1)
            assert client.recv(1) == b""
        for replica in lab.backups() if twist == "idle gateway" else "abc":
            lab.cut(source="g1", to=replica)
            lab.cut(source=replica, to="g1")

        def clock_stands():
            before = uptime()
            time.sleep(1)
            return uptime() - before < 0.5

        wait_for(clock_stands, "the clock to stand")


@pytest.mark.timed
def test_a_majority_that_commits_nothing_refuses_newcomers_and_stops_the_clock(start_lab):
    lab = start_lab(EVALUATOR)
    dead, stuck = lab.backups()

    def is_refused():
        try:
            lab.connect(7000, timeout=1).close()
        except (ConnectionRefusedError, TimeoutError) as failure:
            return isinstance(failure, ConnectionRefusedError)

    with lab.connect(7000, timeout=60) as client:
        began, before = time.monotonic(), monotonic_time(client)
        lab.crash(stuck)
        lab.start(stuck, env=[f"LD_PRELOAD={BUILD / 'libslow_disk.so'}", "SLOW_LOG_MS=600000"])
        wait_for(lambda: f"{stuck}: its disk is stuck" in lab.group()["why"], "its first write")
        lab.crash(dead)
        wait_for(is_refused, "a refusal")
        time.sleep(5)
        assert lab.group()["primary"]
        lab.start(dead)
        assert monotonic_time(client) - before < time.monotonic() - began - 4


def test_both_of_the_servers_clocks_tell_the_same_of_an_outage(start_lab):
    lab = start_lab(EVALUATOR, set=["hold_clock = true"])
    with lab.connect(7000, timeout=120) as client:
        def boot_time():
            return float(evaluate(client, "(time := __import__('time')).time() - time.monotonic()"))

        before = boot_time()
        lab.pause("a", "b", "c")
        time.sleep(5)
        lab.resume("a", "b", "c")
        lab.wait_ready()
        assert boot_time() - before < 2


def test_the_time_of_day_is_late_only_for_a_client_and_never_for_a_file(start_lab):
    lab = start_lab(EVALUATOR, set=["hold_clock = true"])

    def lateness(reading="__import__('time').time()"):
        with lab.connect(7000, timeout=120) as asker:
            before, told = time.time(), float(evaluate(asker, reading))
        return before - told, time.time() - told

    def lose_power_with_no_client(seconds):
        wait_for(lambda: lab.group()["connections"] == 0, "the last connection's end")
        lab.crash("g1", *"abc")
        time.sleep(seconds)
        lab.start()
        lab.wait_ready()

    lose_power_with_no_client(3)
    assert min(lateness()) < 1

    with lab.connect(7000, timeout=120) as client:
        evaluate(client, "1")
        lab.pause(*"abc")
        client.sendall(b"1\n")
        time.sleep(6)
        lab.resume()
        assert client.recv(2) == b"1\n"
        lab.wait_ready()
    lose_power_with_no_client(0)
    assert max(lateness()) > 2
    assert min(lateness("os.stat(open('/tmp/new', 'w').name).st_mtime")) < 1
    stamping = ("(os.utime('/tmp/new', ns=(0, stamp := __import__('time').time_ns() - {}))"
                " or os.stat('/tmp/new').st_mtime_ns)")
    with lab.connect(7000, timeout=120) as client:
        for age in -10**6, -1, 0, 1, 10**6, 10**8, 10**11:
            assert evaluate(client, stamping.format(age) + " - stamp") == "0"
    lab.understudy("restart", "--set-clock")
    assert min(lateness()) < 1


def retransmission_timeout(client):
    return struct.unpack("8xI", client.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 12))[0] / 1e6


def test_a_clients_back_off_after_an_outage_does_not_count_against_it(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=120) as client:
        began, before = time.monotonic(), monotonic_time(client)
        lab.crash("g1")
        before += time.monotonic() - began
        client.sendall(b" ")
        wait_for(lambda: retransmission_timeout(client) > 12, "the client to back off", 120)
        lab.start("g1")
        assert monotonic_time(client) - before < 2
