"""A second gateway for one client machine, in a network of its own behind that machine's address.

Its clients need one to outlive the first, and most clouds carry no packet for a virtual address.
"""

from __future__ import annotations

import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from .fleet_plan import GATEWAY_PORT, STANDBY_ADDRESS, VIRTUAL_NETWORK
from .fleet_roles import Host

NEAR_END = "198.19.0.1"
FORWARD = ("cd /proc/sys/net/ipv4 && echo 1 >ip_forward && "
           "echo 0 | tee conf/all/rp_filter conf/default/rp_filter")
IP_MTU = 14


def path_mtu(address: str) -> int:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((address, GATEWAY_PORT))
        return probe.getsockopt(socket.IPPROTO_IP, IP_MTU)


@contextmanager
def standby_network(host: Host) -> Iterator[list[str]]:
    """Yields the words that run a command in it."""
    subprocess.run(FORWARD, shell=True, check=True, stdout=subprocess.DEVNULL)
    with subprocess.Popen(["unshare", "--net", "sh", "-c", f"{FORWARD} && cat"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout and holder.stdout.readline(), "cannot make a network namespace"
        inside = ["nsenter", "--net", "--target", str(holder.pid)]
        mtu = path_mtu(host.fleet.replica_hosts[0])  # That of the first gateway's links.
        host.ip(f"link add standby mtu {mtu} type veth peer name eth0 mtu {mtu} netns {holder.pid}",
                f"address add {NEAR_END}/30 dev standby", "link set standby up",
                f"route add default via {STANDBY_ADDRESS} table 100")
        host.ip(f"address add {STANDBY_ADDRESS}/30 dev eth0", "link set eth0 up",
                f"route add default via {NEAR_END}", inside=inside)
        host.nft(f"""table ip understudy_standby {{
            chain out {{ type filter hook output priority raw;
                         ip daddr {VIRTUAL_NETWORK} notrack; }}
            chain back {{ type filter hook prerouting priority raw;
                          ip saddr {VIRTUAL_NETWORK} notrack; }}
            chain links {{ type nat hook postrouting priority srcnat;
                           ip saddr {STANDBY_ADDRESS} masquerade; }}
            }}\n""")
        try:
            yield inside
        finally:
            host.nft("delete table ip understudy_standby\n")


@contextmanager
def routed_to_standby(host: Host) -> Iterator[None]:
    host.ip(f"rule add to {VIRTUAL_NETWORK} lookup 100")
    try:
        yield
    finally:
        host.ip(f"rule delete to {VIRTUAL_NETWORK} lookup 100")
