"""One machine's part in a whole run. All follow one timetable, and none instructs another."""

from __future__ import annotations

import contextlib
import json
import math
import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path

from .fleet_faults import (LOSSES, lost_for_good, packets_lost, primaries_hosts, sleep_until,
                           victims)
from .fleet_office import RUSH_SECONDS, describe_office
from .fleet_plan import MEETING_PORT, Fleet
from .fleet_roles import Host, connection_to, is_local
from .fleet_standby import routed_to_standby, standby_network
from .lab import LabError, wait_for
from .usage import family_of

# In seconds.
TIME_TO_MEET = 120
TIME_TO_START = 3
TIME_TO_ASK = 4


class Role:
    """One of a Host's jobs, in a process that can crash and start again."""

    def __init__(self, job: Callable[[], object]) -> None:
        self.job = job
        self.start()

    def start(self) -> None:
        self.process = multiprocessing.get_context("fork").Process(target=self.job)
        self.process.start()

    def crash(self) -> None:
        assert self.process.pid
        for pid in family_of(self.process.pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        self.process.join()

    def close(self) -> None:
        self.process.terminate()
        self.process.join()


def struck_by(kind: str, host: Host, address: str, replicas: list[str]) -> list[str]:
    """Of crashes, only that in this machine's groups, so that none has to ask the whole fleet."""
    fleet = host.fleet
    kind = "primary" if kind == "logons" else kind
    if kind == "primary" and fleet.replace_after:
        is_hit = any(name.startswith("group1-") for name in replicas)
        return primaries_hosts(host, "--group", "group1") if is_hit else []
    if kind not in ("primary", "quarter") or fleet.replace_after:
        return victims(fleet, kind, [])
    if address not in fleet.replica_hosts:
        return []
    trios, trio = len(fleet.replica_hosts) // 3, fleet.trio_of(address)
    quarter = math.ceil(fleet.groups / 4 / math.ceil(fleet.groups / len(fleet.replica_hosts)))
    is_hit = trio == 0 if kind == "primary" else trio >= trios - quarter
    return primaries_hosts(host, "--group", f"group{trio + 1}") if is_hit else []


def suffer(turn: int, at: float, end: float, host: Host, address: str, nodes: Role,
           until_the_end: contextlib.ExitStack, options: Namespace) -> bool:
    """Returns whether this machine goes on."""
    sleep_until(at - TIME_TO_ASK)
    kind, replicas = options.faults[turn], host.replicas_here(address, options.state)
    struck = ([lost_for_good(host.fleet, options.faults[:turn].count(kind))] if kind == "machine"
              else struck_by(kind, host, address, replicas))
    crashes = address in struck and kind not in ("tenth", "third")
    sleep_until(at)
    with contextlib.ExitStack() as detour:
        with contextlib.ExitStack() as fault:
            fault.enter_context(packets_lost(host, struck, 5 if kind == "tenth" else 100))
            if crashes and address in host.fleet.client_hosts:
                detour.enter_context(routed_to_standby(host))
            if address in struck:
                (options.out / f"fault-{at:.0f}.json").write_text(json.dumps(
                    {"kind": kind, "at": at, "end": end, "late": time.time() - at,
                     "replicas": replicas}))
            if crashes:
                nodes.crash()
            if crashes and kind == "machine":
                until_the_end.push(fault.pop_all())
                return False
            sleep_until(end)
        if crashes:
            nodes.start()
            time.sleep(TIME_TO_START)
    return True


def seconds_of(kind: str, options: Namespace) -> int:
    """A zone stays away until its groups want to replace it. The rest return before that."""
    return int(options.fault_seconds + (options.replace_after if kind in LOSSES else 0))


def record_status(host: Host, at: float, out: Path) -> None:
    sleep_until(at)
    with open(out / f"status-{at:.0f}.json", "w") as file:
        subprocess.run(host.understudy("status", "--json"), env=host.environment, stdout=file)


def rush(host: Host, at: float, options: Namespace) -> None:
    sleep_until(at)
    host.run_rush(options)


def gather_logs(state: Path, out: Path) -> None:
    for log in state.glob(".machine/*.log"):
        shutil.copy(log, out)


def agree_on_start(fleet: Fleet, address: str) -> int:
    """The first client machine names a time, once all the others have called it."""
    place = fleet.client_hosts[0], MEETING_PORT
    if address != place[0]:
        with wait_for(lambda: connection_to(place, address), place[0], TIME_TO_MEET) as call:
            call.settimeout(TIME_TO_MEET)
            return int(call.makefile().read())
    others = len(fleet.replica_hosts) + len(fleet.client_hosts) - 1
    with socket.create_server(place, backlog=others) as listener:
        listener.settimeout(TIME_TO_MEET)
        calls = [listener.accept()[0] for _ in range(others)]
    at = int(time.time()) + TIME_TO_START
    for call in calls:
        with call:
            call.sendall(str(at).encode())
    return at


def form_groups(host: Host, options: Namespace) -> None:
    time.sleep(TIME_TO_START)
    words = ["--from", "any"] if host.fleet.replace_after else []
    host.supervise("command", {"init": host.understudy("init", *words)}, options.out)
    if host.server.protocol == "smb":
        (host.work / "namespace.toml").write_text(
            describe_office(host.server, host.fleet.groups, options.roots))
        host.supervise("command", {"apply": host.understudy("namespace", "apply")}, options.out)
    print(f"`init` ended after {time.time() - options.at:.0f} s", flush=True)


def take_part(host: Host, options: Namespace) -> int:
    fleet, out = host.fleet, options.out
    address = next(filter(is_local, fleet.replica_hosts + fleet.client_hosts), None)
    if not address:
        raise LabError("this machine is none of --replicas and --clients")
    options.at = agree_on_start(fleet, address)
    print(f"Starting at time {options.at}", flush=True)
    is_client, is_first = address in fleet.client_hosts, address == fleet.client_hosts[0]
    with contextlib.ExitStack() as running:
        def start(job: Callable[[], object]) -> Role:
            return running.enter_context(contextlib.closing(Role(job)))

        # So that nothing for a virtual address or the standby leaves by the default route.
        host.ip("route replace unreachable 198.18.0.0/15")
        if is_first:
            command = [*running.enter_context(standby_network(host)),
                       *host.understudy("gateway", "--name", "standby")]
            start(lambda: host.supervise("standby", {"standby": command}, out))
        sleep_until(options.at)
        nodes = start(lambda: host.run_gateway(out) if is_client else
                      host.run_replicas(options.state, out))
        if is_first:
            start(lambda: form_groups(host, options))
        sleep_until(options.at + options.settle)
        load = start(lambda: host.run_load(options, seconds=0)) if is_client else None
        at, lives = options.at + 2 * options.settle + options.seconds, True
        for turn, kind in enumerate(options.faults):
            end = at + seconds_of(kind, options)
            if is_first:
                start(lambda: record_status(host, at - TIME_TO_ASK, out))
            if kind == "logons" and is_client:
                start(lambda: rush(host, at - RUSH_SECONDS / 2, options))
            lives = lives and suffer(turn, at, end, host, address, nodes, running, options)
            at = end + options.settle
        sleep_until(at)
        if is_first:
            record_status(host, at, out)
            subprocess.run(host.understudy("status"), env=host.environment)
        if load:
            load.close()
        # Replicas that stop hand over, which the summary leaves out.
        sleep_until(at + options.settle)
        if fleet.replace_after and lives and not is_client:
            nodes.crash()  # Its service would leave the replicas running.
        gather_logs(options.state, out)
    return 0
