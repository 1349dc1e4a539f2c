"""Faults that leave a disk or a network card working, but with less bandwidth than the load needs.

A majority with enough of both lives throughout, so no client may notice, unless a fault says so.
"""

import contextlib

from .repository import limit_card
from .scene import narrow_fault

TOO_LITTLE = (0.02, 0.1, 0.3)  # Of the usual bandwidth.


def narrow_disk(scene, *names):
    share = scene.random.choice(TOO_LITTLE)
    scene.note(f"the disk of {' and '.join(names)} has {share:.0%} of its bandwidth")
    return scene.disks.narrowed(share, *names)


@contextlib.contextmanager
def narrow_card(scene, name):
    share = scene.random.choice(TOO_LITTLE)
    scene.note(f"the card of {name} has {share:.0%} of its bandwidth")
    limit_card(scene.lab, name, share * scene.card_mb)
    yield
    limit_card(scene.lab, name, scene.card_mb)


def rebuild(scene, name):
    scene.wipe(name)
    scene.start(name)


@narrow_fault
def narrow_primary_disk(scene):
    with narrow_disk(scene, scene.primary):
        scene.sleep(4, 6)


@narrow_fault
def narrow_backup_disk(scene):
    with narrow_disk(scene, scene.backup):
        scene.sleep(4, 6)


@narrow_fault
def narrow_primary_card(scene):
    with narrow_card(scene, scene.primary):
        scene.sleep(4, 6)


@narrow_fault
def narrow_backup_card(scene):
    with narrow_card(scene, scene.backup):
        scene.sleep(4, 6)


@narrow_fault
def rebuild_on_narrow_disk(scene):
    rebuild(scene, scene.backup)
    with narrow_disk(scene, scene.backup):
        scene.sleep(6, 10)


@narrow_fault
def rebuild_over_narrow_card(scene):
    rebuild(scene, scene.backup)
    with narrow_card(scene, scene.backup):
        scene.sleep(6, 10)


@narrow_fault
def crash_beside_narrow_disk(scene):
    """Commits then need that disk, so they may be late. Nothing may be lost."""
    with narrow_disk(scene, scene.backup):
        scene.sleep(1, 3)
        scene.crash(scene.primary)
        scene.lose_majority(0, left="unknown")
        scene.hold()


@narrow_fault
def lose_power_behind_narrow_disks(scene):
    """Each disk has a queue of writes, and the one that was ahead comes back last."""
    with narrow_disk(scene, scene.backup, scene.other):
        scene.sleep(1, 2)
        scene.crash(*scene.replicas)
        scene.lose_majority(0, left="unknown")
    scene.start(scene.backup, scene.other)
    scene.hold()
