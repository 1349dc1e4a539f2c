"""Faults that last about as long as a gateway's lease, or the probe of a silent kernel."""

import signal

from .scene import close_fault


@close_fault
def stall_machines(scene):
    """As under a hypervisor: the kernel answers no probe, and then all goes on as before."""
    for _ in range(4):
        with scene.processes(name := scene.lab.primary(), slice(None)) as send:
            scene.do("cut", name)
            send(signal.SIGSTOP)
            scene.sleep(0, 0.1)
            scene.do("heal")
            send(signal.SIGCONT)
        scene.wait_until_answered()
        scene.wait_until_protected()


@close_fault
def strand_leased_gateway(scene):
    """It has all the clients and a fresh lease when it ceases to hear the backups."""
    scene.do("route", scene.gateway)
    scene.sleep(0.3, 0.6)
    for far in (scene.backup, scene.other):
        scene.do("shape", "--from", far, "--to", scene.gateway, "--delay", 150)
    for far in (scene.backup, scene.other):
        scene.do("cut", "--from", scene.primary, "--to", far)
    scene.sleep(0, 0.1)
    scene.do("route", scene.other_gateway)
    scene.hold()


@close_fault
def freeze_leased_gateway(scene):
    """It wakes with the old primary's packets, just before or after its lease has run out."""
    scene.do("shape", "--from", scene.primary, "--to", scene.gateway, "--delay", 30)
    with scene.processes(scene.gateway, slice(None)) as send:
        send(signal.SIGSTOP)
        scene.do("pause", scene.primary)
        scene.sleep(0.03, 0.2)
        send(signal.SIGCONT)
    scene.hold()
    scene.do("resume", scene.primary)
