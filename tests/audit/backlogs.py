"""Faults that strike while input which was acknowledged still waits in the log for the server."""

import contextlib
import signal

from .faults import SERVER
from .operations import export
from .scene import third_fault


@contextlib.contextmanager
def backlog(scene):
    """All three servers stand still, so that no hand-over can help. Yields what wakes them."""
    with contextlib.ExitStack() as stack:
        for name in scene.replicas:
            send = stack.enter_context(scene.processes(name, SERVER))
            send(signal.SIGSTOP)
            stack.callback(send, signal.SIGCONT)
        scene.sleep(0.2, 0.45)
        yield stack.close


@third_fault
def crash_with_backlog(scene):
    with backlog(scene) as wake:
        scene.crash(scene.primary, then=wake)
    scene.hold()


@third_fault
def switch_over_with_backlog(scene):
    with contextlib.ExitStack() as command, backlog(scene):
        command.enter_context(
            scene.meanwhile(scene.operate, "switchover", "--to", scene.backup, check=False))
        scene.sleep(0, 0.1)


@third_fault
def lose_power_with_backlog(scene):
    """An export then has to run entries for which its replica stored no digest."""
    with backlog(scene):
        scene.crash(*scene.replicas)
    export(scene, "--state", scene.lab.folder / scene.victim())
    scene.lose_majority(1)
    scene.start(*scene.random.sample(scene.replicas, scene.random.choice([2, 3])))
    scene.wait_until_answered()
