"""Faults between an entry's running and its commit, of a disk's writes, and of one connection."""

import contextlib
import re
import signal
import time

from .repository import wait_for
from .scene import fifth_fault

CONNECTION = re.compile(r"\S+:(\d+) +\S+:(\d+) .*?bytes_acked:(\d+).*?bytes_received:(\d+)")


@contextlib.contextmanager
def uncommitted(scene, *stuck):
    """Entries reach two memories and run, but their writes wait. Yields a way to cut the power."""
    unpowered = []

    def cut_power(*names):
        scene.do("cut", *names)
        for name in names:
            scene.disks.refuse_writes(name)
        unpowered.extend(names)

    with scene.disks.stuck(*stuck):
        scene.note(f"the disks of {' and '.join(stuck)} are stuck")
        lost = time.time()
        scene.sleep(0.02, 0.2)
        yield cut_power
        scene.lose_majority(0, left="unknown")
        scene.record["lost"] = lost
    if unpowered:  # A process cannot end while its write is stuck.
        scene.crash(*unpowered)
        scene.do("heal", *unpowered)


def make_primary(scene, name):
    """Clients can judge only the copy that serves them."""
    scene.repair()
    scene.operate("switchover", "--to", name, check=False)
    scene.sleep(0.3, 0.5)


@fifth_fault
def crash_before_commit(scene):
    lost = scene.random.sample(scene.replicas, scene.random.randint(1, 3))
    with uncommitted(scene, *scene.replicas) as cut_power:
        cut_power(*lost)
    if returning := lost[1:]:
        scene.start(*returning)
    scene.wait_until_answered()


@fifth_fault
def kill_before_commit(scene):
    """The process dies with a write in the kernel, which reaches the disk afterwards."""
    killed = scene.random.sample(scene.replicas, scene.random.randint(1, 3))
    with uncommitted(scene, *scene.replicas):
        for name in killed:
            with scene.processes(name, slice(None)) as send:
                send(signal.SIGKILL)
    wait_for(lambda: not any(scene.lab.machine(name).pid for name in killed), "their end")
    scene.do("start", *killed)
    scene.wait_until_answered()


@fifth_fault
def drop_entries_that_ran(scene):
    """One of the two that ran them forgets them, and goes on with the third, which never knew."""
    forgetful, ahead = scene.random.sample([scene.primary, scene.backup], 2)
    scene.do("cut", scene.other)
    with uncommitted(scene, scene.primary, scene.backup) as cut_power:
        scene.do("cut", ahead)
        cut_power(forgetful)
    scene.do("heal", scene.other)
    scene.start(forgetful)
    scene.wait_until_answered()
    make_primary(scene, ahead)


@fifth_fault
def fail_disk(scene):
    """Every write returns an error."""
    name = scene.victim()
    scene.note(f"the disk of {name} fails")
    scene.disks.refuse_writes(name)
    scene.hold()
    scene.crash(name)


@fifth_fault
def slow_two_disks(scene):
    """No commit can avoid them, and then the third is lost."""
    *slow, third = scene.random.sample(scene.replicas, 3)
    scene.note(f"the disks of {' and '.join(slow)} stall again and again")
    for turn in range(16):
        with scene.disks.stuck(*slow):
            if turn == 8:
                scene.crash(third)
            scene.sleep(0.01, 0.04)
        scene.sleep(0.02, 0.1)


def busy_connection(scene, name):
    """The ports of one that carries at least a quarter as much as the machine's busiest."""
    def totals():
        listing = scene.lab.run("ss", "-tniHO", "state", "established", on=name).stdout
        return {(own, far): int(sent) + int(received)
                for own, far, sent, received in CONNECTION.findall(listing)}

    before = totals()
    time.sleep(0.2)
    gains = {ports: total - before.get(ports, 0) for ports, total in totals().items()}
    busy = [ports for ports, gain in gains.items() if gain * 4 >= max(gains.values())]
    scene.note(f"{name} has {len(gains)} connections, and {len(busy)} are busy")
    return scene.random.choice(sorted(busy))


def break_connection(scene, action):
    name = scene.victim()
    own, far = busy_connection(scene, name)
    scene.note(f"on {name}, {action} from port {far} to {own}")
    scene.lab.run("nft", "add table ip audit; "
                  "add chain ip audit in { type filter hook input priority 0; }; "
                  f"add rule ip audit in tcp sport {far} tcp dport {own} {action}", on=name)
    scene.hold()
    scene.lab.run("nft", "delete table ip audit", on=name)


@fifth_fault
def silence_one_connection(scene):
    """The other connections between the two machines still work."""
    break_connection(scene, "drop")


@fifth_fault
def reset_one_connection(scene):
    break_connection(scene, "reject with tcp reset")
