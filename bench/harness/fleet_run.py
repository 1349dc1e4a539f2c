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

from .fleet_faults import lost_for_good, packets_lost, primaries_hosts, sleep_until, survey, victims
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
        if not self.process.is_alive():
            return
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
    if kind not in ("primary", "logons") and (kind != "quarter" or fleet.placed):
        return victims(fleet, kind, [])
    if address not in fleet.replica_hosts:
        return []
    if fleet.placed or kind == "logons":
        return primaries_hosts(host, "--group", "group1")
    trios, trio = len(fleet.replica_hosts) // 3, fleet.trio_of(address)
    quarter = math.ceil(fleet.groups / 4 / math.ceil(fleet.groups / len(fleet.replica_hosts)))
    is_hit = trio == 0 if kind == "primary" else trio >= trios - quarter
    return primaries_hosts(host, "--group", f"group{trio + 1}") if is_hit else []


def record_fault(kind: str, at: float, end: float, host: Host, options: Namespace) -> None:
    (options.out / f"fault-{at:.0f}.json").write_text(json.dumps(
        {"kind": kind, "at": at, "end": end, "late": time.time() - at,
         "replicas": host.replicas_here(options.state)
         if any(map(is_local, host.fleet.replica_hosts)) else []}))


def watch_healing(at: float, end: float, host: Host, options: Namespace) -> None:
    """Records how long after a loss every replica was ready again, or else null."""
    sleep_until(at + TIME_TO_START)
    took = None
    while took is None and time.time() < end:
        if all(replica["ready"] for group in survey(host) for replica in group["replicas"]):
            took = time.time() - at
        time.sleep(1)
    (options.out / f"healed-{at:.0f}.json").write_text(json.dumps({"at": at, "seconds": took}))


def suffer(kind: str, at: float, host: Host, address: str, nodes: Role, options: Namespace) -> None:
    sleep_until(at - TIME_TO_ASK)
    struck, end = struck_by(kind, host, address), at + options.fault_seconds
    crashes = address in struck and kind not in ("tenth", "third")
    sleep_until(at)
    with contextlib.ExitStack() as detour:
        with packets_lost(host, struck, 5 if kind == "tenth" else 100):
            if crashes and address in host.fleet.client_hosts:
                detour.enter_context(routed_to_standby(host))
            if address in struck:
                record_fault(kind, at, end, host, options)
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
    source = ["--from", "any"] if host.fleet.placed else []
    host.supervise("command", {"init": host.understudy("init", *source)}, options.out)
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
    doomed = lost_for_good(fleet, options.faults.count("lose"))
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
        if fleet.placed and not is_client:
            running.callback(host.save_logs, options.state, out)
            running.callback(nodes.crash)  # A machine's replicas would outlive its service.
        if is_first:
            start(lambda: form_groups(host, options))
        sleep_until(options.at + options.settle)
        load = start(lambda: host.run_load(options, seconds=0)) if is_client else None
        at = options.at + 2 * options.settle + options.seconds
        last = at + len(options.faults) * (options.fault_seconds + options.settle)
        for kind in options.faults:
            end = at + options.fault_seconds + options.settle
            if kind == "logons" and is_client:
                sleep_until(at - RUSH_SECONDS / 2)
                start(lambda: host.run_rush(options))
            if kind != "lose":
                suffer(kind, at, host, address, nodes, options)
            elif doomed.pop(0) == address:
                sleep_until(at)
                running.enter_context(packets_lost(host, [address]))
                record_fault(kind, at, at + options.fault_seconds, host, options)
                nodes.crash()
                sleep_until(last + options.settle)
                return 0
            elif is_first:
                watch_healing(at, end - TIME_TO_ASK, host, options)
            at = end
        sleep_until(at)
        if is_first:
            subprocess.run(host.understudy("status"), env=host.environment)
        if load:
            load.close()
        # Replicas that stop hand over, which the summary leaves out.
        sleep_until(at + options.settle)
    return 0
