"""Which machine of a fleet runs what, and how the load is spread."""

from __future__ import annotations

import json
import math
from dataclasses import dataclass

from .servers import Server

MEETING_PORT = 7398
GATEWAY_PORT = 7399
FIRST_REPLICA_PORT = 7400
VIRTUAL_NETWORK = "198.18.0.0/16"
STANDBY_ADDRESS = "198.19.0.2"
MEAN_CONNECTIONS = 3125
# One generator stays under the common limit of 20,000 open files.
MOST_CONNECTIONS = 16_000


@dataclass(frozen=True)
class Replica:
    name: str
    host: str
    port: int


@dataclass(frozen=True)
class Fleet:
    replica_hosts: list[str]
    client_hosts: list[str]  # Each runs a gateway.
    groups: int
    pools: int = 1  # They take the client hosts in turn.
    standby: bool = False  # The first client host has a second gateway.
    replace_after: int = 0  # In seconds. With it, the groups are placed, and each third is a zone.

    def addresses(self) -> list[str]:
        return [f"198.18.{group // 250}.{group % 250 + 1}" for group in range(self.groups)]

    def zones(self) -> list[list[str]]:
        third = len(self.replica_hosts) // 3
        return [self.replica_hosts[zone * third:][:third] for zone in range(3)]

    def replicas(self, group: int) -> list[Replica]:
        """The hosts are dealt out in thirds, so that no group has two replicas in one third."""
        third = len(self.replica_hosts) // 3
        turn, place = divmod(group, third)
        return [Replica(f"{'abc'[slot]}{group + 1}",
                        self.replica_hosts[(slot + turn) % 3 * third + place],
                        FIRST_REPLICA_PORT + turn) for slot in range(3)]

    def trio_of(self, host: str) -> int:
        """Three hosts, one of each third, share their groups."""
        return self.replica_hosts.index(host) % (len(self.replica_hosts) // 3)

    def replicas_on(self, host: str) -> list[str]:
        return [replica.name for group in range(self.groups) for replica in self.replicas(group)
                if replica.host == host]

    def machine_at(self, host: str) -> str:
        return f"m{self.replica_hosts.index(host) + 1}"

    def config(self, key_file: str, server: Server, settings: list[str]) -> str:
        lines = [f"key_file = {json.dumps(key_file)}", "", "[defaults]",
                 f"command = {json.dumps(server.command)}",
                 f"ports = [{server.port}]",
                 f"directory = {json.dumps(str(server.data))}",
                 f"data = {json.dumps([str(server.data)])}", *settings]
        if self.replace_after:
            lines.append(f'replace_after = "{self.replace_after}s"')
            for zone, hosts in enumerate(self.zones(), 1):
                for host in hosts:
                    lines += ["", "[[machine]]", f'name = "{self.machine_at(host)}"',
                              f'address = "{host}:{FIRST_REPLICA_PORT}"', f'zone = "zone{zone}"']
        for number, host in enumerate(self.client_hosts, 1):
            lines += ["", "[[gateway]]", f'name = "g{number}"',
                      f'address = "{host}:{GATEWAY_PORT}"',
                      f'pool = "pool{(number - 1) % self.pools + 1}"']
        if self.standby:
            lines += ["", "[[gateway]]", 'name = "standby"',
                      f'address = "{STANDBY_ADDRESS}:{GATEWAY_PORT}"', 'pool = "pool1"']
        for group, address in enumerate(self.addresses()):
            lines += ["", "[[group]]", f'name = "group{group + 1}"',
                      f'virtual_address = "{address}"',
                      f'pool = "pool{group % self.pools + 1}"']
            if not self.replace_after:
                lines += ["replicas = [",
                          *(f'  {{ name = "{each.name}", address = "{each.host}:{each.port}" }},'
                            for each in self.replicas(group)), "]"]
        return "\n".join(lines) + "\n"


def group_at(address: str) -> int:
    """Counting from 1."""
    high, low = map(int, address.partition(":")[0].split(".")[2:])
    return 250 * high + low


def share_out(addresses: list[str], connections: float, skew: float, clients: int,
              spread: int, pools: int = 1) -> list[dict[str, float]]:
    """For each client machine, its connections to each address.

    The group of rank r gets a share of r ** -skew, and gets it from `spread` client machines of
    its pool.
    """
    # Pools get their groups back and forth, so that none has all the hot ones.
    ranked = sorted(range(len(addresses)),
                    key=lambda group: (group // pools, group * (-1) ** (group // pools)))
    weights = [rank ** -skew for rank in range(1, len(ranked) + 1)]
    shares: list[dict[str, float]] = [{} for _ in range(clients)]
    for group, weight in zip(ranked, weights):
        own = sorted(shares[group % pools::pools], key=lambda share: sum(share.values()))
        chosen = own[:max(spread, math.ceil(len(own) / len(addresses[group % pools::pools])))]
        for share in chosen:
            share[addresses[group]] = connections * weight / sum(weights) / len(chosen)
    return shares


def generators_for(share: dict[str, float]) -> list[int]:
    """The connections of each generator on a client machine."""
    total = round(sum(share.values()))
    count = math.ceil(total / MOST_CONNECTIONS)
    return [(total + turn) // count for turn in range(count)]
