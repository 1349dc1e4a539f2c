"""`replica --log`: each log moves to a disk of its own, which loses its writes independently."""

from .disks import LOG_DISK
from .mishaps import with_each_mishap
from .repository import UNDERSTUDY, wait_for
from .scene import log_fault


def move_log(scene, name, folder):
    """The machine loses power as it copies the log, or just after."""
    program = scene.lab.folder / f"{name}-with-log"
    program.write_text(f'#!/bin/sh\nexec {UNDERSTUDY} "$@" --log {folder}\n')
    program.chmod(0o755)
    scene.do("stop", name)
    is_moving = scene.expect("moving the log", name)
    scene.start(name, options=("--program", program))
    wait_for(is_moving, "the log to move")
    scene.sleep(0, 0.1)
    scene.crash(name)
    scene.start(name, options=("--program", program))
    scene.wait_until_protected()


def keep_logs_apart(scene, strike):
    for name in scene.replicas:
        scene.disks.adopt(name + LOG_DISK)
        move_log(scene, name, scene.lab.folder / (name + LOG_DISK))
    strike()
    for name in scene.replicas:
        scene.wait_until_protected()
        move_log(scene, name, scene.lab.folder / name)
        scene.lab.run("rm", scene.lab.folder / (name + LOG_DISK), on="router")


with_each_mishap(keep_logs_apart, log_fault)
