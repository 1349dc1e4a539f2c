"""Three machines: the recipes of docs/installing.md, with a gateway beside each replica.

The machines get a second interface, on one Ethernet with the router, since VRRP needs that.
"""

import os
import re
import signal
import time
from pathlib import Path

import pytest
from harness.lab import wait_for
from harness.servers import diod
from operating import (EXAMPLES, editing, hang_up, spawn_node, under_load, wait_carrying,
                       wait_protected)

MACHINES = {"a": "10.9.0.1", "b": "10.9.0.2", "c": "10.9.0.3"}
NEXT_HOP = "10.9.0.100"
NEXT_HOP_V6 = "fd09::100"
LAYOUTS = {"present": EXAMPLES / "keepalived.conf",
           "released": Path(__file__).with_name("keepalived-0.3.0.conf")}
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="keepalived runs its script as another user")

pytestmark = pytest.mark.timed


def ip(lab, machine, *commands):
    return lab.run("ip", "-batch", "-", on=machine, input="\n".join(commands)).stdout


def has_ipv6(lab):
    return ":" in lab.address


class ThreeMachines:
    def __init__(self, lab):
        self.lab = lab
        lab.stop("g1")
        with editing(lab) as config:
            config["gateway"] = [{"name": f"gateway-{name}", "metrics": 9741,
                                  "address": f"{lab.machine(name).address}:7401"}
                                 for name in MACHINES]
        hang_up(lab)
        ip(lab, "router", "link add lan type bridge", "address add 10.9.0.254/24 dev lan",
           "link set lan up")
        ip(lab, "router", *["address add fd09::fe/64 dev lan nodad"] * has_ipv6(lab))
        self.gateways = {name: self.add_gateway(name) for name in MACHINES}
        wait_carrying(lab, *(f"gateway-{name}" for name in MACHINES))
        wait_protected(lab)

    def add_gateway(self, name):
        lab = self.lab
        namespace = lab.machine(name).pid
        ip(lab, "router", f"link add lan-{name} type veth peer name lan netns {namespace}",
           f"link set lan-{name} master lan up")
        ip(lab, name, f"address add {MACHINES[name]}/24 dev lan", "link set lan up")
        lab.run("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward", on=name)
        if has_ipv6(lab):
            lab.run("sh", "-c", "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding", on=name)
            ip(lab, name, f"address add fd09::{name}/64 dev lan nodad")
        return spawn_node(lab, "gateway", f"gateway-{name}", name)

    def route(self, hops):
        """More specific than the lab's own route."""
        ip(self.lab, "router", f"route replace {self.lab.address} {hops}")

    def cut_off(self, name, adverts_too):
        """From the other two, but not from the router."""
        others = set(MACHINES) - {name}
        peers = [self.lab.machine(other).address for other in others]
        peers += [MACHINES[other] for other in others if adverts_too]
        own = self.lab.machine(name).address + f", {MACHINES[name]}" * adverts_too
        for on, sources in (name, ", ".join(peers)), *((other, own) for other in others):
            self.lab.run("nft", "-f", "-", on=on, input=(
                "table ip t { chain in { type filter hook input priority 0; "
                f"ip saddr {{ {sources} }} drop; }}; }}"))

    def crash(self, name):
        """Its kernel would still answer ARP for the next hop, so it leaves the Ethernet too."""
        self.lab.crash(name)
        ip(self.lab, "router", f"link set lan-{name} nomaster")


def start_keepalived(lab, name, layout):
    config = lab.folder / f"keepalived-{name}.conf"
    text = LAYOUTS[layout].read_text()
    if has_ipv6(lab):
        twin = rf"\g<0>\nvirtual_ipaddress_excluded {{\n{NEXT_HOP_V6}/128\1\n}}"
        text = re.sub(r"virtual_ipaddress \{\s*\S+(.*)\s*\}", twin, text)
    config.write_text(text.replace("eth0", "lan").replace("10.1.0.100", NEXT_HOP))
    with open(config.with_suffix(".log"), "w") as log:
        lab.spawn("keepalived", "--dont-fork", "--log-console", "--no-syslog", "--vrrp",
                  "--use-file", config, "--pid", config.with_suffix(".pid"),
                  "--vrrp_pid", config.with_suffix(".vrrp"), on=name, stdout=log, stderr=log,
                  start_new_session=True)
    return config.with_suffix(".log")


def holder_of_next_hop(lab):
    holders = [name for name in MACHINES if NEXT_HOP in ip(lab, name, "address show lan")]
    return holders[0] if len(holders) == 1 else None


def float_next_hop(lab, layout="present"):
    machines = ThreeMachines(lab)
    logs = [start_keepalived(lab, name, layout) for name in MACHINES]
    wait_for(lambda: all("BACKUP STATE" in log.read_text() for log in logs), "keepalived")
    assert ": Line " not in logs[0].read_text(), "keepalived objects to the example"
    wait_for(lambda: holder_of_next_hop(lab), "a master")
    machines.route(f"via {NEXT_HOP_V6 if has_ipv6(lab) else NEXT_HOP}")
    return machines


def settled_holder(lab):
    active = wait_for(lambda: holder_of_next_hop(lab), "a master")
    wait_for(lambda: lab.primary() != active, "the primary to avoid the active gateway")
    wait_protected(lab)
    return active


@as_root
@pytest.mark.parametrize("victim", ["gateway", "primary", "both", "gateway process"])
def test_keepalived(start_lab, data, victim):
    server = diod(data)
    lab = start_lab(server)
    machines = float_next_hop(lab)
    with under_load(lab, server):
        active = settled_holder(lab)
        primary = lab.primary()
        assert "active gateway" in lab.understudy("switchover", "--to", active, check=False).stderr
        if victim == "both":
            # Of its own accord the primary would not stay there.
            for name in set(MACHINES) - {active}:
                lab.understudy("drain", name, check=False)
            wait_for(lambda: lab.primary() == active, "the primary to join the gateway")
        crash = {"primary": lambda: machines.crash(primary),
                 "gateway process": machines.gateways[active].kill}.get(
                     victim, lambda: machines.crash(active))
        crash()


@as_root
@pytest.mark.parametrize("layout, victim, adverts_too", [
    ("released", "holder", False), ("present", "holder", True), ("present", "idle", True)])
def test_a_machine_that_is_cut_off_keeps_no_clients(start_lab, data, layout, victim, adverts_too):
    server = diod(data)
    lab = start_lab(server)
    machines = float_next_hop(lab, layout)
    with under_load(lab, server):
        name = settled_holder(lab)
        if victim == "idle":
            [name] = set(MACHINES) - {name, lab.primary()}
        machines.cut_off(name, adverts_too)
        for _ in range(12):  # Until well after it has stepped aside, and would announce itself.
            time.sleep(0.5)
            lab.connect(server.port).close()


@as_root
@pytest.mark.parametrize("layout, options", [
    ("present", {}), ("released", {}), ("present", {"ipv6": True})], ids=[*LAYOUTS, "ipv6"])
def test_the_last_machine_refuses(start_lab, data, layout, options):
    server = diod(data)
    lab = start_lab(server, **options)
    machines = float_next_hop(lab, layout)
    holder = holder_of_next_hop(lab)
    other, last = set(MACHINES) - {holder}
    machines.crash(holder)
    machines.crash(other)
    log = lab.folder / f"gateway-{last}.log"
    wait_for(lambda: "takes clients again" in log.read_text().rpartition("neither a majority")[2]
             and "neither a majority" in log.read_text(), "it to step aside in vain")
    wait_for(lambda: NEXT_HOP in ip(lab, last, "address show"), "it to answer for the next hop")
    ip(lab, "router", "neighbour flush dev lan")
    with pytest.raises(ConnectionRefusedError):
        lab.connect(server.port)


@as_root
@pytest.mark.parametrize("fault", ["frozen", "starved"])
def test_a_gateway_that_hardly_runs_is_got_round(start_lab, data, fault):
    server = diod(data)
    lab = start_lab(server)
    machines = float_next_hop(lab)
    with under_load(lab, server):
        active = settled_holder(lab)
        gateway = machines.gateways[active]
        log = lab.folder / f"gateway-{active}.log"
        deadline = time.monotonic() + 10
        while fault == "starved" and "is slow" not in log.read_text():
            assert time.monotonic() < deadline, "it keeps its clients"
            gateway.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            gateway.send_signal(signal.SIGCONT)
            time.sleep(0.005)
        if fault == "frozen":
            gateway.send_signal(signal.SIGSTOP)
        wait_for(lambda: holder_of_next_hop(lab) not in (None, active), "another master")


@pytest.mark.parametrize("victim", ["primary", "backup"])
def test_ecmp(start_lab, data, victim):
    server = diod(data)
    lab = start_lab(server)
    machines = ThreeMachines(lab)

    def hops(names):
        return " ".join(f"nexthop via {MACHINES[name]}" for name in names)

    machines.route(hops(MACHINES))
    with under_load(lab, server):
        shares = [each["groups"]["group1"]["packets_in"] for each in lab.status()["gateways"]]
        assert min(shares) > 100
        wait_protected(lab)
        name = lab.primary() if victim == "primary" else lab.backups()[0]
        # The router withdraws the gateway as BFD would, three intervals of 50 ms after its death.
        script = (f"while [ -e /proc/{lab.machine(name).pid}/exe ]; do sleep 0.01; done;"
                  f"sleep 0.15; ip route replace {lab.address} {hops(set(MACHINES) - {name})}")
        router = lab.spawn("sh", "-c", script, on="router")
        machines.crash(name)
        assert router.wait() == 0
