"""Gateways that run, but have lost one of their sides, or have a bad path."""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.lab import wait_for
from harness.load import Load
from harness.servers import diod, redis
from operating import fetch, under_load

MIB = 1 << 20
PROMISED_PAUSE = 1.5


def cut_between(lab, one, *others):
    for other in others:
        lab.cut(source=one, to=other)
        lab.cut(source=other, to=one)


def drop(lab, machine, match):
    rules = f"table ip t {{ chain in {{ type filter hook input priority 0; {match} drop; }}; }}"
    lab.run("nft", "-f", "-", input=rules, on=machine)


def relay(lab, gateway):
    return lab.status()["gateways"][gateway]["groups"]["group1"]


@pytest.mark.parametrize("lost", ["clients", "lease"])
def test_a_client_that_only_receives_is_found_at_another_gateway(start_lab, data, lost):
    server = redis(data)
    lab = start_lab(server, gateways=2)
    lab.route("g1")
    with lab.connect(server.port, timeout=30) as subscriber, subscriber.makefile("rb") as news:
        subscriber.sendall(b"SUBSCRIBE news\r\n")
        assert [news.readline() for _ in range(6)][-1] == b":1\r\n"
        # Its acknowledgment leaves now, and not through the next gateway.
        subscriber.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        cut_between(lab, "g1", *(["client"] if lost == "clients" else lab.backups()))
        lab.route("g2")
        time.sleep(1)  # A lease lasts 600 ms.
        with lab.connect(server.port, timeout=30) as publisher:
            publisher.sendall(b"PUBLISH news hello\r\n")
            assert [news.readline() for _ in range(7)][-1] == b"hello\r\n"


@pytest.mark.parametrize("second, cut_from", [("g2", ["a", "b", "c"]),
                                              ("g1", ["a", "b", "c", "g2"])])
def test_a_gateway_that_is_cut_off_refuses_no_resent_syn(start_lab, data, second, cut_from):
    lab = start_lab(redis(data), gateways=2)
    lab.route("g1")

    def cut_off():
        cut_between(lab, second, *cut_from)
        wait_for(lambda: relay(lab, int(second == "g2"))["refusing"], "it to give up")

    if second == "g2":
        cut_off()
    drop(lab, "client", "tcp flags & (syn | ack) == syn | ack counter")
    with ThreadPoolExecutor() as pool:
        connecting = pool.submit(lab.connect, 6379, timeout=40)
        wait_for(lambda: "packets 0 " not in lab.run("nft", "list ruleset").stdout
                 and not relay(lab, 0)["held_bytes"], "the first SYN to be accepted")
        lab.route("g2") if second == "g2" else cut_off()
        with contextlib.suppress(TimeoutError):
            connecting.exception(timeout=5)
        lab.heal()
        lab.route("g1")
        lab.run("nft", "delete table ip t")
        connecting.result().close()


def test_a_gateway_is_unhealthy_only_while_another_could_serve(start_lab, data):
    lab = start_lab(redis(data), gateways=2, set_gateway=["metrics = 9740"])
    lab.route("g1")
    cut_between(lab, "g1", *"abc")
    wait_for(lambda: fetch(lab, "g1", "/health")[0] == 503, "g1 to give up")
    assert "gives up its clients" in lab.understudy("status", check=False).stdout
    assert fetch(lab, "g2", "/health")[0] == 200

    def status_misses_a_client():
        with contextlib.suppress(TimeoutError):
            lab.connect(6379, timeout=0.1)
        return "still routed to it" in lab.group()["why"]

    wait_for(status_misses_a_client, "status to see that nobody follows /health")
    lab.crash("a", "b")
    wait_for(lambda: relay(lab, 1)["refusing"], "g2 to miss the majority")
    with pytest.raises(ConnectionRefusedError):
        lab.connect(6379)
    wait_for(lambda: all(fetch(lab, each, "/health")[0] == 200 for each in ("g1", "g2")), "health")


def echo(client, size):
    client.sendall(b"*2\r\n$4\r\nECHO\r\n$%d\r\n%b\r\n" % (size, bytes(size)))
    with client.makefile("rb") as reply:
        assert reply.readline() + reply.read(size + 2) == b"$%d\r\n%b\r\n" % (size, bytes(size))


@pytest.mark.timed
@pytest.mark.parametrize("size", [8000, MIB])
@pytest.mark.parametrize("inbound", [True, False])
def test_a_path_to_the_gateway_that_drops_large_frames_is_got_round(start_lab, data, inbound, size):
    lab = start_lab(redis(data))
    with lab.connect(6379, timeout=PROMISED_PAUSE) as client:
        for _ in range(2):
            source, to = ("g1", lab.primary()) if inbound else (lab.primary(), "g1")
            drop(lab, to, f"ip saddr {lab.machine(source).address} meta length > 1400")
            echo(client, size)
            lab.wait_ready()


@pytest.mark.timed
def test_a_primary_that_receives_no_large_frame_hands_over(start_lab, data):
    lab = start_lab(redis(data))
    with lab.connect(6379, timeout=PROMISED_PAUSE) as client:
        drop(lab, lab.primary(), "meta length > 1400")
        echo(client, 5000)


@pytest.mark.timed
@pytest.mark.parametrize("gateways", [2, 3])
def test_a_gateway_that_cannot_send_to_its_clients_is_got_round(start_lab, data, gateways):
    lab = start_lab(redis(data), gateways=gateways)
    lab.route("g1")
    with lab.connect(6379, timeout=30) as earlier:
        for mute in range(1, gateways):
            lab.cut(source=f"g{mute}", to="client")
        with lab.connect(6379, timeout=30) as later:
            for client in earlier, later:
                for size in 10, MIB:
                    echo(client, size)


def crawl(lab, machine, mbit):
    lab.run("tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", f"{mbit}mbit", "burst",
            "64kb", "latency", "50ms", on=machine)


@pytest.mark.timed
def test_a_lossy_path_to_the_gateway_is_got_round_once(start_lab, data):
    server = diod(data)
    lab = start_lab(server, no_offload=True)
    with under_load(lab, server):
        primary = lab.primary()
        lab.shape(source="g1", to=primary, loss_percent=40)
        lab.shape(source=primary, to="g1", loss_percent=15)
        wait_for(lambda: lab.primary() != primary, "a hand-over")
        epoch = lab.group()["epoch"]
        time.sleep(2)
        assert lab.group()["epoch"] == epoch


def logs_of_a_load_that_fills_every_path_alike(start_lab, data):
    lab = start_lab(redis(data), gateways=2)
    lab.route("g1")
    for machine in "a", "b", "c", "g1", "g2":
        crawl(lab, machine, 40)
    with lab.connect(6379, timeout=60) as client:
        echo(client, 6 * MIB)
    logs = lab.logs(1000)
    lab.down()
    return logs


@pytest.mark.timed
def test_a_load_that_fills_every_path_alike_causes_no_flapping(start_lab, data):
    logs = logs_of_a_load_that_fills_every_path_alike(start_lab, data)
    assert logs.count("no longer the primary") <= 1
    assert "network is slow" not in logs


@pytest.mark.timed
def test_a_gateway_that_was_away_is_not_taken_for_slow(start_lab, data):
    server = redis(data)
    lab = start_lab(server, gateways=2)
    with under_load(lab, server) as load:
        for seconds in 0.3, 0.5, 0.7:
            lab.route("g1")
            load.wait_until_flowing()
            lab.crash("g1")
            lab.route("g2")
            time.sleep(seconds)
            lab.start("g1")
            lab.wait_ready()
    assert "network is slow" not in lab.machine("g1").log.read_text()


@pytest.mark.timed
def test_a_gateway_whose_own_network_crawls_gives_up(start_lab, data):
    server = diod(data)
    lab = start_lab(server, gateways=2)
    lab.route("g1")
    with Load(lab, server, connections=200, upload_mb=4) as load:
        crawl(lab, "g1", 8)
        wait_for(lambda: "gives up" in lab.machine("g1").log.read_text(), "g1 to give up")
        lab.route("g2")
        load.wait_until_flowing()
        assert load.finish()["intact"]
    assert "gives up" not in lab.machine("g2").log.read_text()
