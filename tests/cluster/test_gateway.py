"""The gateway process: several groups, and its own outages."""

import json
import random
import re
import socket
import subprocess
import time

import pytest
from harness.lab import BUILD, wait_for
from harness.servers import redis
from operating import editing, hang_up, under_load

HELD_BYTES_LIMIT = 64 << 20
IP_MTU_DISCOVER = 10


@pytest.mark.timed
def test_an_outage_in_one_group_leaves_another_alone(start_lab, data):
    server = redis(data)
    lab = start_lab(server, groups=2, set_gateway=["threads = 1"])
    uploads = [lab.connect(server.port, group=1) for _ in range(100)]
    chunk = b"x" * 8192

    def relay(name):
        status = json.loads(lab.understudy("status", "--json", "--group", "group1").stdout)
        return status["gateways"][0]["groups"][name]

    with under_load(lab, server, targets=[f"{lab.address}:{server.port}"]):
        lab.crash("a2", "b2")
        for upload in uploads:
            upload.sendall(b"*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\n" % (len(chunk), chunk))
        wait_for(lambda: relay("group2")["refusing"], "the refusal")
        assert len(uploads) * len(chunk) < relay("group2")["held_bytes"] <= HELD_BYTES_LIMIT
        with pytest.raises(ConnectionRefusedError):
            lab.connect(server.port, group=1)
        lab.connect(server.port).close()
        lab.start("a2", "b2")
        for upload in uploads:
            upload.settimeout(30)
            with upload, upload.makefile("rb") as replies:
                assert [replies.readline(), replies.readline()] == [b"$8192\r\n", chunk + b"\r\n"]


@pytest.mark.timed
@pytest.mark.parametrize("fault, cure", [("cut", "heal"), ("pause", "resume")])
def test_a_gateway_that_was_away_refuses_nobody_on_its_return(start_lab, data, fault, cure):
    server = redis(data)
    lab = start_lab(server)
    for seconds in [1.6, 2.5]:
        client = lab.client_socket()
        lab.command(fault, "g1")
        time.sleep(seconds)
        lab.command(cure, "g1")
        with client:
            client.settimeout(10)
            client.connect((lab.address, server.port))
            client.sendall(b"PING\r\n")
            assert client.recv(7) == b"+PONG\r\n"


def answers_ping(client):
    client.sendall(b"PING\r\n")
    return client.recv(7) == b"+PONG\r\n"


def test_only_the_listed_ports_are_published(start_lab, data):
    server = redis(data)
    lab = start_lab(server)

    def publish(ports):
        with editing(lab) as config:
            config["group"][0]["ports"] = ports
        hang_up(lab)

    with lab.connect(server.port) as earlier:
        publish([22, f"{server.port + 1}-{server.port + 9}"])
        with pytest.raises(ConnectionRefusedError):
            lab.connect(server.port)
        assert answers_ping(earlier)
    status = lab.understudy("status", check=False)
    assert status.returncode == 3
    assert f"listens on {server.port}, which `ports` does not publish" in status.stdout

    publish([f"{server.port - 9}-{server.port}"])
    with lab.connect(server.port) as later:
        assert answers_ping(later)
    assert "publish" not in lab.understudy("status").stdout


def test_status_goes_by_the_ports_that_the_gateways_have(start_lab, data):
    server = redis(data)
    lab = start_lab(server, gateways=2)
    with editing(lab) as config:
        config["group"][0]["ports"] = [server.port + 1]
    for gateway, code in ("g1", 2), ("g2", 3):
        hang_up(lab, gateway)
        status = lab.understudy("status", check=False)
        assert status.returncode == code and f"{gateway}: it has other `ports`" in status.stdout
    doctor = lab.understudy("doctor", "--state", lab.folder, check=False)
    assert doctor.returncode != 0 and "other `ports`" in doctor.stdout


def test_restart_fails_while_the_gateways_have_the_old_ports(start_lab, data):
    server = redis(data)
    lab = start_lab(server)
    with editing(lab) as config:
        config["group"][0]["ports"] = [server.port]
    hang_up(lab)
    with editing(lab) as config:
        config["group"][0]["ports"] = [server.port + 1]
        config["group"][0]["command"] += ["--port", str(server.port + 1)]
    restart = lab.understudy("restart", check=False)
    assert restart.returncode == 1 and "g1: it has other `ports`" in restart.stderr
    hang_up(lab, "g1")
    with lab.connect(server.port + 1) as client:
        assert answers_ping(client)


@pytest.mark.parametrize("offload", [True, False])
def test_a_client_behind_a_router_that_fragments_is_served(start_lab, data, offload):
    server = redis(data)
    lab = start_lab(server, no_offload=not offload)
    lab.run("ip", "route", "add", lab.address, "via", lab.machine("g1").address,
            "mtu", "lock", 600, on="router")
    value = random.Random(1).randbytes(2 << 20)
    with lab.client_socket() as client, client.makefile("rb") as replies:
        client.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, 0)
        client.settimeout(20)
        client.connect((lab.address, server.port))
        client.sendall(b"*2\r\n$4\r\nECHO\r\n$%d\r\n%s" % (len(value), value[:1 << 20]))
        lab.crash()
        client.sendall(value[1 << 20:] + b"\r\n")
        assert replies.readline() == b"$%d\r\n" % len(value)
        assert replies.read(len(value)) == value
    assert int(lab.run("nstat", "-asz", "IpFragOKs", on="router").stdout.split()[2]) > 1000


@pytest.mark.timed
@pytest.mark.parametrize("options", ["--groups 128 --busy-groups 128", "--bytes 60000"])
def test_the_benchmark_gets_its_echoes(options):
    report = subprocess.run(
        [BUILD / "gateway-bench", "--seconds", "1", "--connections", "128", *options.split()],
        check=True, text=True, stdout=subprocess.PIPE, timeout=120).stdout
    assert int(re.match(r"\d+", report)[0]) > 128


@pytest.mark.parametrize("mishap", ["ip route del {address} metric 1", "ip link set {device} down"])
def test_a_gateway_restores_its_route(start_lab, data, mishap):
    lab = start_lab(redis(data))
    device = "us-" + socket.inet_aton(lab.address).hex()
    lab.run(*mishap.format(address=lab.address, device=device).split(), on="g1")
    with lab.connect(6379, timeout=20) as client:
        assert answers_ping(client)
