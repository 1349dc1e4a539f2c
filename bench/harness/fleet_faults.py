"""Which machines of a fleet each fault strikes, and how a machine cuts itself off."""

from __future__ import annotations

import json
import math
import subprocess
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from .fleet_plan import Fleet
from .fleet_roles import Host, is_local
from .lab import LabError

VICTIMS = ("primary", "quarter", "gateway", "tenth", "third")
# Only a fleet that heals has these.
LOSSES = ("machine", "zone")
# The second is the first, amid a rush of log-ons.
FOR_OFFICE = ("primary", "logons")


def victims(fleet: Fleet, kind: str, primaries: list[str]) -> list[str]:
    """`primaries` has each primary's host. No group loses two replicas."""
    hosts = fleet.replica_hosts
    third = len(hosts) // 3
    if kind == "gateway":
        return fleet.client_hosts[:1]
    if kind == "tenth":
        return hosts[-math.ceil(len(hosts) / 10):] + fleet.client_hosts[::-10]
    if kind == "third":
        return hosts[-third:]  # Earlier crashes leave the first third with few primaries.
    if kind == "zone":
        return hosts[-third:] + fleet.client_hosts[:1]
    if kind == "quarter" and fleet.replace_after:
        return fleet.zones()[1][-math.ceil(third * 3 / 4):]
    wanted = 1 if kind == "primary" else math.ceil(fleet.groups / 4)
    chosen: dict[int, str] = {}
    for host, count in Counter(primaries).items():
        if wanted > 0 and chosen.setdefault(fleet.trio_of(host), host) == host:
            wanted -= count
    return list(chosen.values())


def lost_for_good(fleet: Fleet, earlier: int) -> str:
    """The zones take turns."""
    return fleet.zones()[earlier % 3][earlier // 3]


def primaries_hosts(host: Host, *options: str) -> list[str]:
    status = subprocess.run(host.understudy("status", "--json", *options), env=host.environment,
                            stdout=subprocess.PIPE)
    return [replica["address"].rpartition(":")[0]
            for group in json.loads(status.stdout)["groups"] for replica in group["replicas"]
            if replica["name"] == group["primary"]]


def print_victims(options: Namespace) -> int:
    host = Host(options.work)
    print(*victims(host.fleet, options.kind, primaries_hosts(host)))
    return 0


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


@contextmanager
def packets_lost(host: Host, struck: list[str], percent: int = 100) -> Iterator[None]:
    """Between those machines and the fleet's others. TCP is told when its own host drops a packet,
    so a partial loss happens only on arrival, and needs this on every machine."""
    is_struck = any(map(is_local, struck))
    if not is_struck and percent == 100:
        yield
        return
    fleet = host.fleet
    others = {*fleet.replica_hosts, *fleet.client_hosts} if is_struck else struck
    listed = ", ".join(other for other in others if not is_local(other))
    drops = ({"input": f"saddr {{ {listed} }}", "output": f"daddr {{ {listed} }}"} if percent == 100
             else {"input": f"saddr {{ {listed} }} numgen random mod 100 < {percent}"})
    host.nft("table ip understudy_fleet {\n" + "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; ip {match} drop; }}\n"
        for hook, match in drops.items()) + "}\n")
    try:
        yield
    finally:
        host.nft("delete table ip understudy_fleet\n")


def cut(options: Namespace) -> int:
    if time.time() > options.at:
        raise LabError("the agreed time has passed; allow more for the command to get here")
    sleep_until(options.at)
    with packets_lost(Host(options.work), options.hosts, options.loss):
        sleep_until(options.at + options.seconds)
    return 0
