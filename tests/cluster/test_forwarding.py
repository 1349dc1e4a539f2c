"""Linux forwards by each interface's own setting, and the gateway's tools must go by that too."""

import errno
import os
import re
import signal
import subprocess
import sys

import pytest
from harness.lab import UNDERSTUDY, wait_for
from harness.servers import redis
from operating import editing, fetch, hang_up, spawn_node, wait_protected
from test_ipv6 import connect


def set_forwarding(lab, interface, value, on="g1"):
    lab.run("sh", "-c", f"echo {value} > /proc/sys/net/ipv4/conf/{interface}/forwarding", on=on)


def status(lab):
    return lab.understudy("status", check=False)


def doctor(lab, topic="forwarding"):
    """Its verdict on that, and its words."""
    report = lab.run(UNDERSTUDY, "doctor", "--config", lab.config, "--name", "g1", on="g1",
                     check=False).stdout
    return re.search(rf"^(\w+) +{topic} +(.*)", report, re.MULTILINE).groups()


def assert_served(lab, server):
    with lab.connect(server.port, timeout=120) as client:
        client.sendall(b"PING\r\n")
        assert client.recv(9) == b"+PONG\r\n"


def test_a_gateway_that_forwards_from_nowhere_says_so_and_gives_up(start_lab, data):
    lab = start_lab(server := redis(data))
    with editing(lab) as config:
        config["gateway"][0]["metrics"] = 9740
    hang_up(lab, "g1")
    cure = "sysctl net.ipv4.conf.eth0.forwarding=1"
    set_forwarding(lab, "eth0", 0)
    wait_for(lambda: (seen := status(lab)).returncode == 3 and cure in seen.stdout, "the verdict")
    wait_for(lambda: fetch(lab, "g1", "/health")[0] == 503, "it to give up")
    verdict, words = doctor(lab)
    assert verdict == "FAILED" and cure in words

    set_forwarding(lab, "eth0", 1)
    wait_protected(lab)
    wait_for(lambda: fetch(lab, "g1", "/health")[0] == 200, "it to take clients again")
    assert_served(lab, server)


def test_the_clients_interface_is_enough_and_the_others_are_named(start_lab, data):
    lab = start_lab(server := redis(data))
    set_forwarding(lab, "all", 0)  # The gateway's own device too, which it must mend.
    wait_for(lambda: "ip_forward=1" in status(lab).stdout, "a note")
    wait_protected(lab)  # Its clients may be on its own host.
    set_forwarding(lab, "eth0", 1)
    assert_served(lab, server)
    assert doctor(lab)[0] == "ok"

    lab.run("sh", "-ec", "ip link add side.1 type veth peer other; ip link set side.1 up", on="g1")
    cure = "sysctl net.ipv4.conf.side/1.forwarding=1"
    wait_for(lambda: (seen := status(lab)).returncode == 0 and cure in seen.stdout, "a note")
    verdict, words = doctor(lab)
    assert verdict == "warning" and cure in words


def test_an_interface_is_not_the_gateways_own_for_starting_like_it(start_lab, data):
    lab = start_lab(redis(data))
    lab.run("sh", "-ec", "ip link add us-east type veth peer other; ip link set us-east up",
            on="g1")
    set_forwarding(lab, "us-east", 1)
    set_forwarding(lab, "eth0", 0)
    assert doctor(lab)[0] == "warning"
    wait_for(lambda: (seen := status(lab)).returncode == 0 and "on eth0:" in seen.stdout, "a note")


def test_the_tools_pass_no_gateway_that_serves_nobody(start_lab, data):
    lab = start_lab(server := redis(data))
    with editing(lab) as config:
        config["gateway"][0]["metrics"] = 9740
    hang_up(lab, "g1")

    def is_down(words):
        with lab.client_socket() as client:
            client.setblocking(False)
            client.connect_ex((lab.address, server.port))
        return (seen := status(lab)).returncode == 3 and words in seen.stdout

    lab.run("sh", "-ec", "ip link add side type veth peer other; ip link set side up", on="g1")
    set_forwarding(lab, "side", 1)
    set_forwarding(lab, "eth0", 0)
    wait_for(lambda: is_down("on eth0:"), "the clients' interface to count")
    set_forwarding(lab, "eth0", 1)

    def rename(old, new):
        """The gateway may bring it up in between."""
        script = f"ip link set {old} down; ip link set {old} name {new}; ip link set {new} down"
        wait_for(lambda: lab.run("sh", "-ec", script, on="g1", check=False).returncode == 0, new)

    rename("us-c6120001", "lost")
    wait_for(lambda: is_down("cannot set up"), "the lost route to count")
    wait_for(lambda: fetch(lab, "g1", "/health")[0] == 503, "it to give up")
    rename("lost", "us-c6120001")
    wait_for(lambda: fetch(lab, "g1", "/health")[0] == 200, "it to take clients again")
    assert_served(lab, server)

    for replica in "bc":
        lab.cut(source="g1", to=replica)
    wait_for(lambda: is_down("refuses clients") or is_down("no gateway reaches"), "the refusals")


LOCAL_CLIENT = """
import socket, sys
clients = [socket.socket(family) for family in (socket.AF_INET, socket.AF_INET6)]
for client, address in zip(clients, sys.argv[1:]):
    client.setblocking(False)
    print(client.connect_ex((address, 6379)), flush=True)
for client in clients:
    client.settimeout(120)
    client.sendall(b"PING\\r\\n")
    print(client.recv(5).decode())
"""


def test_a_client_on_the_gateways_own_host_only_waits_while_that_is_down(start_lab, data):
    lab = start_lab(server := redis(data, "--bind", "*", "::*"), ipv6=True)
    connect(lab, server.port).close()
    gateway = lab.machine("g1")
    os.kill(gateway.pid, signal.SIGKILL)
    wait_for(lambda: not lab.machine("g1").pid and "Killed" in gateway.log.read_text(), "its end")
    client = lab.spawn(sys.executable, "-c", LOCAL_CLIENT, "198.18.0.1", lab.address, on="g1",
                       stdout=subprocess.PIPE, text=True)
    assert [int(client.stdout.readline()) for _ in range(2)] == [errno.EINPROGRESS] * 2
    spawn_node(lab, "gateway", "g1", "g1")
    assert client.stdout.read().split() == ["+PONG"] * 2


# As Docker and ufw leave it.
DROP_BY_DEFAULT = """
    iptables -P FORWARD DROP; iptables -N SUB; iptables -A FORWARD -j SUB
    iptables -A SUB -m conntrack --ctstate RELATED,ESTABLISHED -j ACCEPT
    iptables -A SUB -p icmp -j ACCEPT
    iptables -A FORWARD -i docker0 -j ACCEPT; iptables -A FORWARD -o docker0 -j ACCEPT
    """
NFT = "nft 'table inet t {{ chain c {{ type filter hook forward priority 0; {}; }}; }}'".format
FIREWALLS = {
    DROP_BY_DEFAULT: False,
    DROP_BY_DEFAULT + "iptables -A SUB -d 198.19.0.0/16 -j ACCEPT": False,
    DROP_BY_DEFAULT + "iptables -A SUB -d 198.18.0.0/24 -j ACCEPT": True,
    DROP_BY_DEFAULT + "iptables -A SUB -s 10.1.0.2 -p tcp --dport 6379 -j ACCEPT": True,
    DROP_BY_DEFAULT + "iptables -A SUB -i eth0 -o us-+ -j ACCEPT": True,
    "iptables -A FORWARD -j REJECT": False,
    "iptables -A FORWARD -s 10.7.0.0/16 -j DROP; ip6tables -P FORWARD DROP": True,
    NFT("policy drop; ip daddr 198.18.0.1 accept"): False,  # The replies are dropped.
    NFT("policy drop; ct state established,related accept"): False,
    NFT("policy drop; ct state established accept; ip daddr { 1.2.3.4, 198.18.0.1 } accept"): True,
    NFT("policy drop; ct state vmap { established : accept, invalid : drop }"): False,
    NFT("policy drop; ct state vmap { established : accept, new : accept }"): True,
    NFT("policy drop") + "; nft 'add table inet t { flags dormant; }'": True,
}


def test_doctor_fails_just_those_firewalls_that_shut_clients_out(start_lab, data):
    lab = start_lab(server := redis(data))
    for rules, serves in FIREWALLS.items():
        lab.run("sh", "-ec", f"nft flush ruleset; {rules}", on="g1")
        verdict, words = doctor(lab, "firewall")
        assert verdict == ("ok" if serves else "FAILED"), rules
        if not serves:
            with pytest.raises(OSError):
                lab.connect(server.port, timeout=0.3)
            lab.run("sh", "-ec", words.split("`")[1], on="g1")
            assert doctor(lab, "firewall")[0] == "ok"
        assert_served(lab, server)


def test_a_gateway_answers_keepalived_wherever_its_metrics_are(start_lab, data):
    lab = start_lab(redis(data))
    address = f"{lab.machine('g1').address}:9740"
    with editing(lab) as config:
        config["gateway"][0]["metrics"] = address
    hang_up(lab, "g1")
    wait_for(lambda: fetch(lab, "g1", "/health")[0] == 200, "an answer on loopback")
    lab.run("curl", "--fail", "--noproxy", "*", f"http://{address}/metrics", on="router")


def test_a_gateway_that_gives_up_keeps_routes_that_count(start_lab, data):
    """Linux marks them as it turns the device dormant, and some hosts ignore such routes."""
    lab = start_lab(redis(data, "--bind", "*", "::*"), ipv6=True)
    watch = """until ip link show us-c6120001 | grep -q DORMANT; do sleep 0.01; done
        for try in $(seq 20); do
          ip -6 route show dev us-c6120001 proto static | grep -v linkdown && exit; sleep 0.02
        done; exit 1"""
    watcher = lab.spawn("sh", "-c", watch, on="g1")
    set_forwarding(lab, "eth0", 0)
    assert watcher.wait(120) == 0
    assert "DORMANT" in lab.run("ip", "link", "show", "us-gateway", on="g1").stdout
