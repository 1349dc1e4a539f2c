"""Which machines of a fleet each fault strikes, and how a machine cuts itself off."""

from __future__ import annotations

import json
import math
import subprocess
import time
from argparse import Namespace
from collections import Counter

from .fleet_plan import Fleet
from .fleet_roles import Host, is_local
from .lab import LabError

VICTIMS = ("primary", "quarter", "gateway", "tenth", "third")


def victims(fleet: Fleet, kind: str, primaries: list[str]) -> list[str]:
    """`primaries` has each primary's host. No group loses two replicas."""
    hosts = fleet.replica_hosts
    third = len(hosts) // 3
    if kind == "gateway":
        return fleet.client_hosts[:1]
    if kind == "tenth":
        return hosts[:math.ceil(len(hosts) / 10)] + fleet.client_hosts[9::10]
    if kind == "third":
        return hosts[:third]
    wanted = 1 if kind == "primary" else math.ceil(fleet.groups / 4)
    chosen: dict[int, str] = {}
    for host, count in Counter(primaries).items():
        if wanted > 0 and chosen.setdefault(hosts.index(host) % third, host) == host:
            wanted -= count
    return list(chosen.values())


def print_victims(options: Namespace) -> int:
    host = Host(options.work)
    status = subprocess.run(host.understudy("status", "--json"), env=host.environment,
                            stdout=subprocess.PIPE)
    primaries = [replica["address"].rpartition(":")[0]
                 for group in json.loads(status.stdout)["groups"] for replica in group["replicas"]
                 if replica["name"] == group["primary"]]
    print(*victims(host.fleet, options.kind, primaries))
    return 0


def cut(options: Namespace) -> int:
    """Only traffic with the fleet's other machines is lost."""
    if not any(map(is_local, options.hosts)):
        return 0
    if time.time() > options.at:
        raise LabError("the agreed time has passed; allow more for the command to get here")
    fleet = Host(options.work).fleet
    others = ", ".join(host for host in {*fleet.replica_hosts, *fleet.client_hosts}
                       if not is_local(host))
    chance = f"numgen random mod 100 < {options.loss}" if options.loss < 100 else ""
    rules = "add table ip understudy_fleet\n" + "".join(
        f"add chain ip understudy_fleet {hook} {{ type filter hook {hook} priority 0; }}\n"
        f"add rule ip understudy_fleet {hook} ip {end} {{ {others} }} {chance} drop\n"
        for hook, end in (("input", "saddr"), ("output", "daddr")))
    time.sleep(max(0, options.at - time.time()))
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        print(f"Losing {options.loss}% of packets from time {time.time():.3f}", flush=True)
        time.sleep(max(0, options.at + options.seconds - time.time()))
    finally:
        subprocess.run(["nft", "delete table ip understudy_fleet"], check=True)
    return 0
