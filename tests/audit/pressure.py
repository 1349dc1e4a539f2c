"""Faults that leave everything running: a primary with too little processor, and floods."""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

from .faults import SERVER
from .repository import FORGER
from .scene import second_fault, third_fault

FLOODER = "spare6"
PRESSURE_SECONDS = 8
HOGS = 24


@contextlib.contextmanager
def running(scene, count, *command, on):
    processes = [scene.lab.spawn(*command, on=on, start_new_session=True) for _ in range(count)]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def pin(machine, processors):
    for pid in machine.processes():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                os.sched_setaffinity(int(thread.name), processors)


@contextlib.contextmanager
def starving(scene, name):
    """It shares one processor with programs that never sleep."""
    machine, processors = scene.lab.machine(name), os.sched_getaffinity(0)
    chosen = scene.random.choice(sorted(processors))
    scene.note(f"{machine.name} shares processor {chosen} with {HOGS} busy programs")
    with running(scene, HOGS, "taskset", "-c", chosen, "sh", "-c", "while :; do :; done",
                 on=FLOODER):
        pin(machine, {chosen})
        yield
    pin(machine, processors)


@second_fault
def starve_primary(scene):
    with starving(scene, scene.primary):
        time.sleep(PRESSURE_SECONDS)


@third_fault
def starve_backup(scene):
    """The primary rests its own server for it, and may not make clients wait for that."""
    with starving(scene, scene.backup):
        time.sleep(PRESSURE_SECONDS)


@third_fault
def crash_starved_primary(scene):
    """It dies about when it hands over or resigns."""
    with starving(scene, scene.primary):
        scene.sleep(0.6, 1.1)
        scene.crash(scene.primary)
    scene.hold()


@second_fault
def throttle_primary(scene):
    """As under a quota: it, or only its server, stops again and again, too briefly to seem dead."""
    which, awake = scene.random.choice([slice(None), SERVER]), scene.random.choice([0.001, 0.005])
    scene.note(f"{scene.primary} runs for {awake} s in each 0.04")
    deadline = time.monotonic() + PRESSURE_SECONDS
    with scene.processes(scene.primary, which) as send:
        send(signal.SIGSTOP)
        while time.monotonic() < deadline:
            send(signal.SIGCONT, quietly=True)
            time.sleep(awake)
            send(signal.SIGSTOP, quietly=True)
            time.sleep(0.04 - awake)
        send(signal.SIGCONT)


def crash_during(scene, packets):
    scene.note(f"forged packets: {packets}")
    with running(scene, 2, sys.executable, FORGER, packets, scene.server.port, on=FLOODER):
        scene.sleep(2, 3)
        scene.wait_until_protected()
        scene.crash(scene.lab.primary())
        scene.hold()
        scene.repair()


@second_fault
def crash_during_syn_flood(scene):
    crash_during(scene, "flood")


@second_fault
def crash_during_malformed_packets(scene):
    crash_during(scene, "malformed")
