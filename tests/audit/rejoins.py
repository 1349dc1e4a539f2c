"""Faults at each step of a rejoin. The load must be heavy enough to leave a replica far behind."""

import signal

from .repository import wait_for
from .scene import rejoin_fault

STEPS = ("copying a checkpoint from", "copied the checkpoint")


def reach_a_step(scene, bring_back):
    """A joiner that can do with the log alone reaches none, and the fault then comes at its end."""
    def is_ready():
        return all(each.get("ready") for each in scene.lab.group()["replicas"])

    step = scene.random.choice(STEPS)
    has_come = scene.expect(step, *scene.replicas)
    bring_back()
    wait_for(lambda: has_come() or is_ready(), step, 60)
    scene.note(step if has_come() else "nothing was copied")
    scene.sleep(0, scene.random.choice([0, 0.1, 0.5]))


def return_after_crash(scene):
    name = scene.victim()
    scene.random.choice([scene.crash, scene.crash, scene.wipe])(name)
    scene.sleep(3, 5)
    reach_a_step(scene, lambda: scene.start(name))
    return name


def return_after_freeze(scene):
    """The backup has not restarted, so it counts, and any one crash leaves a majority."""
    with scene.processes(scene.backup, slice(None)) as send:
        send(signal.SIGSTOP)
        scene.sleep(3, 5)
        reach_a_step(scene, lambda: send(signal.SIGCONT))


def lose_power_repeatedly(scene):
    for _ in range(scene.random.randint(2, 4)):
        scene.crash(*scene.replicas)
        scene.lose_majority(0)
        reach_a_step(scene, lambda: scene.start(*scene.replicas))
    scene.lose_majority(0)


@rejoin_fault
def crash_primary_amid_rejoin(scene):
    return_after_freeze(scene)
    scene.crash(scene.primary)
    scene.hold()


@rejoin_fault
def crash_source_amid_rejoin(scene):
    return_after_freeze(scene)
    scene.crash(scene.other)
    scene.hold()


@rejoin_fault
def crash_joiner_repeatedly(scene):
    name = return_after_crash(scene)
    for _ in range(3):
        scene.crash(name)
        reach_a_step(scene, lambda: scene.start(name))


@rejoin_fault
def lose_power_amid_return(scene):
    return_after_crash(scene)
    lose_power_repeatedly(scene)


@rejoin_fault
def lose_power_amid_skip(scene):
    return_after_freeze(scene)
    lose_power_repeatedly(scene)


@rejoin_fault
def lose_power_with_joiner_as_second_disk(scene):
    """Only the primary and the joiner hold the last writes, and the primary comes back last."""
    return_after_freeze(scene)
    scene.crash(scene.other)
    scene.sleep(0.2, 1)
    scene.crash(scene.primary, scene.backup)
    scene.lose_majority(0)
    scene.start(scene.backup, scene.other)
    scene.sleep(3, 5)
    scene.lose_majority(0)


@rejoin_fault
def lose_primary_disk_amid_rejoin(scene):
    """The joiner alone has the last writes, and its source alone has those that it skipped."""
    return_after_freeze(scene)
    scene.crash(scene.other)
    scene.sleep(0.2, 1)
    scene.wipe(scene.primary)
    scene.start(scene.other, scene.primary)
    scene.lose_majority(0)
