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


def add_narrowing(kind, narrow, role, rebuilds=False):
    def narrowing(scene):
        name = getattr(scene, role)
        if rebuilds:
            scene.wipe(name)
            scene.start(name)
        with narrow(scene, name):
            scene.sleep(*(6, 10) if rebuilds else (4, 6))

    narrowing.__name__ = kind
    narrow_fault(narrowing)


add_narrowing("narrow_primary_disk", narrow_disk, "primary")
add_narrowing("narrow_backup_disk", narrow_disk, "backup")
add_narrowing("narrow_primary_card", narrow_card, "primary")
add_narrowing("narrow_backup_card", narrow_card, "backup")
add_narrowing("rebuild_on_narrow_disk", narrow_disk, "backup", rebuilds=True)
add_narrowing("rebuild_over_narrow_card", narrow_card, "backup", rebuilds=True)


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
