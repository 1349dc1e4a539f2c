"""Mixes a use of the group with a crash, a partition and a power loss."""

from . import faults
from .scene import fourth_fault


def lose_power(scene):
    scene.crash(*scene.replicas)
    scene.lose_majority(1)
    scene.start(*scene.replicas)


def with_each_mishap(use, join=fourth_fault):
    """Makes three kinds of it, such as stream_through_crash."""
    def add(name, *mishaps):
        def kind(scene):
            def strike(then=lambda: None):
                scene.primary = scene.lab.primary()
                scene.backup, scene.other = (r for r in scene.replicas if r != scene.primary)
                scene.random.choice(mishaps)(scene)
                then()
                scene.repair()

            use(scene, strike)

        kind.__name__ = f"{use.__name__}_through_{name}"
        join(kind)

    add("crash", faults.crash_primary, faults.crash_while_backup_lags)
    add("partition", faults.isolate_primary, faults.part_primary_from_backups,
        faults.freeze_primary)
    add("power_loss", lose_power)
