"""An office's load on a namespace of Samba groups, of which the last few are roots.

The generator follows no link. It opens the sessions that clients have once they have followed them.
"""

from __future__ import annotations

from argparse import Namespace
from pathlib import Path
from typing import Any

from .fleet_plan import MEAN_CONNECTIONS, share_out
from .lab import LabError, flags
from .namespaces import describe
from .servers import Server

# Each user has a session with a root, and works in so many other groups.
GROUPS_OF_A_USER = 3
REQUESTS_OF_A_USER = 10
# So many more users log on in a rush, for each who is at work.
RUSHING_PART = 1 / 3
RUSH_SECONDS = 10


def describe_office(server: Server, groups: int, roots: int) -> str:
    if not 0 < roots < groups:
        raise LabError(f"of {groups} groups, {roots} cannot be roots: give more --groups")
    return describe("smb", server.data, {
        f"group{number}": [f"folder{number}"] * (number <= groups - roots)
        for number in range(1, groups + 1)})


def office_commands(generator: Path, server: Server, addresses: list[str], client: int,
                    clients: int, options: Namespace, rush: bool = False,
                    **more: Any) -> list[list[str]]:
    """Client machine number `client` has a generator for the roots, and one for the folders."""
    users = options.users * (RUSHING_PART if rush else 1)
    roots, folders = addresses[-options.roots:], addresses[:-options.roots]
    sessions = users * (1 if rush else GROUPS_OF_A_USER)
    shares = [(dict.fromkeys(roots, users / clients / len(roots)), 0),
              (share_out(folders, sessions, options.skew, clients, options.spread)[client], 1)]
    commands = []
    for turn, (share, works) in enumerate(shares, 1):
        count = round(sum(share.values()))
        busy = works * count * options.intensity
        groups_worth = busy / MEAN_CONNECTIONS
        commands.append([
            str(generator), "smb", *(f"{address}={weight}" for address, weight in share.items()),
            *flags(**server.access, sign=True, connections=count,
                   requests=busy * REQUESTS_OF_A_USER / GROUPS_OF_A_USER,
                   upload_mb=16 * groups_worth, download_mb=options.download_mb * groups_worth,
                   threads=options.threads, warm_up=0 if rush else 10, patience=120,
                   seed=options.seed * 10_000 + client * 100 + 10 * rush + turn,
                   arrive_over=RUSH_SECONDS if rush else None,
                   result=options.out / f"{'rush' if rush else 'load'}-{client + 1}-{turn}.json",
                   **more)])
    return commands
