"""Three machines and no more: the recipes of docs/gateway.md, with a gateway beside each replica.

The machines get a second interface, on one Ethernet with the router, since VRRP needs that.
"""

import os

import pytest
from harness.lab import wait_for
from harness.servers import diod
from operating import (EXAMPLES, editing, hang_up, spawn_node, under_load, wait_carrying,
                       wait_protected)

MACHINES = {"a": "10.9.0.1", "b": "10.9.0.2", "c": "10.9.0.3"}
NEXT_HOP = "10.9.0.100"


def ip(lab, machine, *commands):
    return lab.run("ip", "-batch", "-", on=machine, input="\n".join(commands)).stdout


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
        return spawn_node(lab, "gateway", f"gateway-{name}", name)

    def route(self, hops):
        """More specific than the lab's own route."""
        ip(self.lab, "router", f"route replace {self.lab.address} {hops}")

    def crash(self, name):
        """Its kernel would still answer ARP for the next hop, so it leaves the Ethernet too."""
        self.lab.crash(name)
        ip(self.lab, "router", f"link set lan-{name} nomaster")


def start_keepalived(lab, name):
    config = lab.folder / f"keepalived-{name}.conf"
    text = (EXAMPLES / "keepalived.conf").read_text()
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


@pytest.mark.skipif(os.geteuid() != 0, reason="keepalived runs its script as another user")
@pytest.mark.parametrize("victim", ["gateway", "primary", "both", "gateway process"])
def test_keepalived(start_lab, data, victim):
    server = diod(data)
    lab = start_lab(server)
    machines = ThreeMachines(lab)
    logs = [start_keepalived(lab, name) for name in MACHINES]
    wait_for(lambda: all("BACKUP STATE" in log.read_text() for log in logs), "keepalived")
    assert ": Line " not in logs[0].read_text(), "keepalived objects to the example"
    wait_for(lambda: holder_of_next_hop(lab), "a master")
    machines.route(f"via {NEXT_HOP}")
    with under_load(lab, server):
        active = wait_for(lambda: holder_of_next_hop(lab), "a master")
        wait_for(lambda: lab.primary() != active, "the primary to avoid the active gateway")
        wait_protected(lab)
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
