"""Requests that kill the runtime on every replica, with a mishap while the group deals with it.

A machine that has rebooted has the memory, so the request may succeed after all.
"""

import contextlib
import re
import resource
from pathlib import Path

from .jobs import Ledger, Scribe
from .mishaps import with_each_mishap
from .operations import export
from .repository import MIB, OomKiller, limit_data, wait_for
from .scene import fatal_fault

HOSTS_ALLOW, RESERVED = 12 << 30, 13 << 30
KILLED_AT, TOUCHED = 500 * MIB, 900 * MIB
CROWD = 800


@contextlib.contextmanager
def hosts_allowing(scene, size):
    limit_data(scene.lab, size, scene.replicas)
    yield
    limit_data(scene.lab, resource.RLIM_INFINITY, scene.replicas)


def ask_for_too_much(scene, strike, *request):
    """It comes from a command, so that all the server's clients are bystanders."""
    def strike_soon():
        scene.sleep(0, 1.5)
        strike()

    with Scribe(scene) as scribe:
        ledger = Ledger(scene, scribe)
        for _ in range(20):
            ledger.append(5000)
        scene.note("the deadly request")
        with scene.meanwhile(strike_soon):
            answer = scribe.ask(*request)
    scene.lose_majority(0)  # Promise 4 does not cover the replays.
    scene.record["death"] = {"answer": answer, "status": scribe.status}
    ledger.close()
    # An export cuts a checkpoint. Without one, the next shortage would forbid the replay of a
    # request that was answered, and the group would rightly stall until it had the memory.
    for name in scene.replicas if answer else ():
        export(scene, "--from", name)


@with_each_mishap
def refuse_memory(scene, strike):
    with hosts_allowing(scene, HOSTS_ALLOW):
        ask_for_too_much(scene, strike, "reserve", RESERVED)


@with_each_mishap
def run_out_of_memory(scene, strike):
    with OomKiller([scene.lab.machine(name).pid for name in scene.replicas], KILLED_AT):
        ask_for_too_much(scene, strike, "touch", TOUCHED)


def crowd_diod(scene, strike):
    """Its threads' stacks outgrow the hosts, so the server dies. Its files may lose nothing."""
    def kills():
        return sum(scene.lab.machine(name).log.read_text().count("the group killed")
                   for name in scene.replicas)

    largest = max(int(re.search(r"VmData:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
                  for name in scene.replicas for pid in scene.lab.machine(name).processes())
    before = kills()
    with scene.ending_connections(), hosts_allowing(scene, largest * 1024 + 1024 * MIB):
        with contextlib.ExitStack() as crowd:
            for _ in range(CROWD):
                client = crowd.enter_context(scene.lab.client_socket())
                client.setblocking(False)
                client.connect_ex((scene.lab.address, scene.server.port))
            wait_for(lambda: kills() > before, "a logged death", 60)
        strike()
    export(scene)


with_each_mishap(crowd_diod, fatal_fault)
