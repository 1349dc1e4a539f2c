"""One machine's part in a whole run. All follow one timetable, and none instructs another."""

from __future__ import annotations

import contextlib
import json
import math
import multiprocessing
import os
import signal
import socket
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable

from .fleet_faults import packets_lost, primaries_hosts, sleep_until, victims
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


def struck_by(kind: str, host: Host, address: str) -> list[str]:
    """Of crashes, only that in this machine's trio, so that none has to ask the whole fleet."""
    fleet = host.fleet
    if kind not in ("primary", "quarter"):
        return victims(fleet, kind, [])
    if address not in fleet.replica_hosts:
        return []
    trios, trio = len(fleet.replica_hosts) // 3, fleet.trio_of(address)
    quarter = math.ceil(fleet.groups / 4 / math.ceil(fleet.groups / len(fleet.replica_hosts)))
    is_hit = trio == 0 if kind == "primary" else trio >= trios - quarter
    return primaries_hosts(host, "--group", f"group{trio + 1}") if is_hit else []


def suffer(kind: str, at: float, host: Host, address: str, nodes: Role, options: Namespace) -> None:
    sleep_until(at - TIME_TO_ASK)
    struck, end = struck_by(kind, host, address), at + options.fault_seconds
    crashes = address in struck and kind not in ("tenth", "third")
    sleep_until(at)
    with contextlib.ExitStack() as detour:
        with packets_lost(host, struck, 5 if kind == "tenth" else 100):
            if crashes and kind == "gateway":
                detour.enter_context(routed_to_standby(host))
            if address in struck:
                (options.out / f"fault-{at:.0f}.json").write_text(json.dumps(
                    {"kind": kind, "at": at, "end": end, "late": time.time() - at,
                     "replicas": host.fleet.replicas_on(address)}))
            if crashes:
                nodes.crash()
            sleep_until(end)
        if crashes:
            nodes.start()
            time.sleep(TIME_TO_START)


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
    host.supervise("command", {"init": host.understudy("init")}, options.out)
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
        at = options.at + 2 * options.settle + options.seconds
        for kind in options.faults:
            suffer(kind, at, host, address, nodes, options)
            at += options.fault_seconds + options.settle
        sleep_until(at)
        if is_first:
            subprocess.run(host.understudy("status"), env=host.environment)
        if load:
            load.close()
        # Replicas that stop hand over, which the summary leaves out.
        sleep_until(at + options.settle)
    return 0
