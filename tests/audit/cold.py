"""Faults for `--preset cold`, whose files are many times what a replica may cache."""

from .scene import cold_fault


@cold_fault
def drop_caches(scene):
    """The group's guess at what is cached is wrong on one replica at a time."""
    for _ in range(10):
        name = scene.random.choice(scene.replicas)
        scene.note(f"{name} loses its cache")
        scene.disks.drop_cache(name)
        scene.sleep(0, 0.4)


@cold_fault
def fail_over_to_cold_backups(scene):
    for name in scene.backup, scene.other:
        scene.disks.drop_cache(name)
    scene.crash(scene.primary)
    scene.hold()


@cold_fault
def stick_reads(scene):
    name = scene.victim()
    with scene.disks.reads_stuck(name):
        scene.note(f"the reads of {name} are stuck")
        scene.hold()


@cold_fault
def lose_power_during_reads(scene):
    with scene.disks.reads_stuck(*scene.replicas):
        scene.sleep(0.05, 0.2)
        scene.do("pause", *scene.replicas)
    scene.crash(*scene.replicas)
    scene.lose_majority(1)
    scene.start(*scene.replicas)
    scene.wait_until_answered()
