"""The example keepalived.conf on hosts, and through changes, that the tutorial does not have."""

import errno
import time

from harness.lab import wait_for
from harness.servers import diod
from operating import editing
from test_operations_recipes import MACHINES, NEXT_HOP, as_root, float_next_hop, ip

pytestmark = as_root


def knock(lab, address, server):
    """The errno of a connection for which the router must find the next hop anew."""
    ip(lab, "router", "neighbour flush dev lan")
    with lab.client_socket() as client:
        client.settimeout(2)
        return client.connect_ex((address, server.port))


def test_the_last_machine_refuses_under_arp_ignore(start_lab, data):
    server = diod(data)
    lab = start_lab(server)
    machines = float_next_hop(lab)
    last, *others = MACHINES
    lab.run("sh", "-c", "echo 2 > /proc/sys/net/ipv4/conf/all/arp_ignore", on=last)

    for name in others:
        machines.crash(name)
    wait_for(lambda: NEXT_HOP in ip(lab, last, "address show lo"), "it to be alone")
    wait_for(lambda: knock(lab, lab.address, server) == errno.ECONNREFUSED, "a refusal")
    lab.start(*others)
    wait_for(lambda: f"{NEXT_HOP}/31" not in ip(lab, last, "address show"), "it to have company")


def test_the_next_hop_outlasts_changes_to_the_configuration(start_lab, data, monkeypatch):
    monkeypatch.setattr("test_operations_recipes.MACHINES",
                        {f"{name}2": MACHINES[name] for name in MACHINES})
    server = diod(data)
    lab = start_lab(server, groups=2)
    machines = float_next_hop(lab)
    ip(lab, "router", f"route replace {lab.addresses[1]} via {NEXT_HOP}")

    def reload_and_connect():
        for gateway in machines.gateways.values():
            lab.run(lab.program, "reread", gateway.pid, on="router")
        time.sleep(2.5)  # For two runs of keepalived's script.
        wait_for(lambda: knock(lab, lab.addresses[1], server) == 0, "the second group's answer")

    with editing(lab) as config:
        del config["group"][0]
    reload_and_connect()
    with editing(lab) as config:
        for gateway in config["gateway"]:
            del gateway["metrics"]
    reload_and_connect()
