"""A roll to --other-build, and faults while `restart` moves the group to its runtime."""

import shutil

from .operations import export
from .repository import wait_for
from .scene import moving_fault


def install_another_runtime(scene):
    """Each scene makes its own, so that every restart has one to move to."""
    folder = scene.lab.folder / f"build-{scene.random.getrandbits(32)}"
    folder.mkdir()
    program = shutil.copy(scene.other_build, folder)
    with open(shutil.copy(scene.other_build.with_name("understudy-runtime"), folder), "a") as file:
        file.write(folder.name)
    options = ("--program", program)
    for name in scene.random.sample(scene.replicas + scene.gateways, 5):
        scene.do("stop", name)
        scene.start(name, options=options)
        scene.wait_until_protected()
    return options


def move_despite(scene, options, fault):
    """The fault comes at one of the move's steps, as the primary reports them."""
    step = scene.random.choice(["stopping the server", "moving the group", "moved to runtime"])
    has_come = scene.expect(step, *scene.replicas)
    with scene.ending_connections():
        with scene.meanwhile(scene.operate, "restart"):
            wait_for(has_come, step)
            scene.note(step)
            scene.sleep(0, 0.1 * (step == "moving the group"))
            scene.start(*fault(), options=options)
        scene.wait_until_protected()
    wait_for(lambda: not any(each["runtime"]["waiting"] for each in scene.lab.group()["replicas"]),
             "the new runtime")
    export(scene)


@moving_fault
def crash_during_move(scene):
    def crash():
        scene.crash(victim := scene.random.choice([primary, *scene.replicas]))
        scene.hold()
        return [victim]

    options = install_another_runtime(scene)
    primary = scene.lab.primary()
    move_despite(scene, options, crash)


@moving_fault
def lose_power_during_move(scene):
    def lose_power():
        scene.crash(*scene.replicas)
        scene.lose_majority(0.5)
        return scene.replicas

    move_despite(scene, install_another_runtime(scene), lose_power)


@moving_fault
def lose_disk_during_move(scene):
    def lose_disk():
        scene.wipe(victim := scene.random.choice(scene.replicas))
        return [victim]

    move_despite(scene, install_another_runtime(scene), lose_disk)


@moving_fault
def come_back_from_before_move(scene):
    """It has the old runtime's checkpoint, and then every reply needs its digest."""
    options = install_another_runtime(scene)
    scene.crash(scene.backup)
    with scene.ending_connections():
        scene.operate("restart")
    scene.start(scene.backup, options=options)
    scene.wait_until_protected()
    scene.crash(scene.other)
    scene.hold()
    export(scene, "--from", scene.backup)
    scene.start(scene.other, options=options)
