"""Faults that strike a group whose clients have been silent for so long that it rests."""

import contextlib
import time

from .records import HUSH
from .scene import resting_fault

RESTS_AFTER_SECONDS = 7


@contextlib.contextmanager
def at_rest(scene):
    """The clients speak again at once, or when the group may have noticed by itself."""
    scene.note("the clients fall silent")
    (hush := scene.lab.folder.with_name(HUSH)).touch()
    time.sleep(RESTS_AFTER_SECONDS + scene.random.random())
    yield
    scene.sleep(0, scene.random.choice([0, 1.2]))
    scene.note("the clients speak")
    hush.unlink()


@resting_fault
def crash_at_rest(scene):
    with at_rest(scene):
        scene.crash(scene.victim(), *[scene.gateway] * scene.random.randrange(2))
    scene.hold()


@resting_fault
def freeze_at_rest(scene):
    with at_rest(scene):
        scene.do("pause", scene.primary)
    scene.hold()
    scene.do("resume", scene.primary)


@resting_fault
def part_at_rest(scene):
    """The gateways still hear the primary, and hold no lease."""
    with at_rest(scene):
        for peer in (scene.backup, scene.other):
            scene.do("cut", "--from", scene.primary, "--to", peer)
    scene.hold()


@resting_fault
def stick_disk_at_rest(scene):
    with contextlib.ExitStack() as stack:
        with at_rest(scene):
            stack.enter_context(scene.disks.stuck(scene.victim()))
        scene.hold()


@resting_fault
def lose_power_at_rest(scene):
    with at_rest(scene):
        scene.crash(*scene.replicas)
    scene.lose_majority(0.5)
    scene.start(*scene.random.sample(scene.replicas, 2))
    scene.wait_until_answered()


@resting_fault
def lose_backups_at_rest(scene):
    with at_rest(scene):
        scene.crash(scene.backup, scene.other)
    scene.lose_majority(left="primary")
    scene.start(scene.backup)
    scene.wait_until_answered()
