"""Faults that strike as soon as an outage is over, while timers still remember it."""

from . import faults
from .repository import wait_for
from .scene import second_fault, third_fault


def outage(scene):
    lost = scene.replicas if scene.random.random() < 0.5 else [scene.primary, scene.backup]
    scene.crash(*lost)
    scene.lose_majority(scene.random.choice([1, 2.5, 4.5, 9]))
    scene.start(*lost)
    scene.wait_until_answered()


@second_fault
def lose_gateway_after_outage(scene):
    outage(scene)
    scene.sleep(0, 1)
    faults.crash_gateway_unnoticed(scene)


@second_fault
def crash_after_outage(scene):
    outage(scene)
    scene.wait_until_protected()
    scene.primary = scene.lab.primary()
    scene.random.choice([faults.crash_primary, faults.crash_gateway_and_primary,
                         faults.freeze_gateway_through_crash])(scene)


@second_fault
def crash_each_new_primary(scene):
    """No client gets a quiet second in which to forget the last takeover."""
    for _ in range(5):
        name = scene.lab.primary()
        scene.crash(name)
        scene.wait_until_answered()
        scene.start(name)
        scene.wait_until_protected()


@third_fault
def crash_as_outage_ends(scene):
    """The first primary dies about when it probes the clients that have stalled."""
    scene.crash(*scene.replicas)
    scene.lose_majority(2)
    scene.start(*scene.replicas)
    scene.crash(wait_for(lambda: scene.lab.group()["primary"], "a primary", 30))
    scene.wait_until_answered()


@third_fault
def lose_probes_after_outage(scene):
    """The clients are out of reach for as long as the new primary probes them."""
    scene.crash(scene.primary, scene.backup)
    scene.sleep(1.5, 2.5)
    scene.do("cut", "client")
    scene.start(scene.primary, scene.backup)
    scene.sleep(1, 3)
    scene.lose_majority(0)
    scene.do("heal")
    scene.wait_until_answered()


@third_fault
def crash_after_gateways_freeze(scene):
    """Clients stall while the primary stays the same, and it dies soon after they resume."""
    scene.record["all_groups"] = True
    scene.do("pause", *scene.gateways)
    scene.sleep(1, 3)
    scene.lose_majority(0)
    scene.do("resume", *scene.gateways)
    scene.wait_until_answered()
    scene.wait_until_protected()
    scene.crash(scene.lab.primary())
    scene.hold()
