"""`understudy move`, to a spare machine and back, with a fault at one of its steps.

As in the manual, only the new machine's file has the new address.
"""

from types import SimpleNamespace

from .operations import REPLACEMENT
from .repository import UNDERSTUDY, editing, wait_for
from .scene import seat_fault

STEPS = ("copied the checkpoint", " moves to ", "copying a checkpoint from")
PROGRAM = "newcomer"  # In the lab's folder. It runs the replica on the spare machine.


def prepare_newcomer(lab, name):
    own = SimpleNamespace(config=lab.folder / "newcomer.toml")
    own.config.write_text(lab.config.read_text())
    with editing(own) as config:
        entry = next(each for each in config["group"][0]["replicas"] if each["name"] == name)
        entry["address"] = f"{lab.machine(REPLACEMENT).address}:7400"
    program = lab.folder / PROGRAM
    program.write_text(f"#!/bin/sh\nexec {UNDERSTUDY} replica --config {own.config} --name {name} "
                       f"--state {lab.folder / REPLACEMENT}\n")
    program.chmod(0o755)


def start(scene, *machines):
    for machine in machines:
        options = ("--program", scene.lab.folder / PROGRAM) if machine == REPLACEMENT else ()
        scene.start(machine, options=options)


def move(scene, name, old, new, strike):
    """Afterwards the newcomer has to carry the group through a crash."""
    lab, staying = scene.lab, [each for each in scene.replicas if each != name]
    command = ("move", name, "--to", lab.machine(new).address)
    scene.wipe(new)
    is_listening = scene.expect("listens on", new)
    start(scene, new)
    wait_for(is_listening, "the new replica")
    step = scene.random.choice(STEPS)
    has_come = scene.expect(step, *staying if step == " moves to " else [new])
    with scene.meanwhile(lab.understudy, *command, check=False, timeout=150):
        wait_for(has_come, step, 60)
        scene.note(f"move {name} to {new}: {step.strip()}")
        scene.sleep(0, scene.random.choice([0, 0.1]))
        strike(scene, old, new, staying)
        scene.do("heal")
        start(scene, *(each for each in (new, *staying, *scene.gateways)
                       if not lab.machine(each).pid))
    wait_for(lambda: not lab.understudy(*command, check=False, timeout=150).returncode, "the move")
    scene.wait_until_protected()
    scene.wait_until_answered()
    scene.crash(old)
    scene.crash(victim := scene.random.choice(staying))
    scene.hold()
    scene.start(victim)
    scene.wait_until_protected()


def with_a_move(strike):
    def there_and_back(scene):
        name = scene.victim()
        prepare_newcomer(scene.lab, name)
        first, second = scene.random.sample([strike, lambda *_: None], 2)
        move(scene, name, name, REPLACEMENT, first)
        move(scene, name, REPLACEMENT, name, second)
        scene.wipe(REPLACEMENT)

    there_and_back.__name__ = strike.__name__
    return seat_fault(there_and_back)


@with_a_move
def crash_old_holder_amid_move(scene, old, new, staying):
    scene.crash(old)
    scene.hold()


@with_a_move
def crash_newcomer_amid_move(scene, old, new, staying):
    scene.crash(new)
    scene.hold()


@with_a_move
def crash_gateway_amid_move(scene, old, new, staying):
    scene.crash(scene.gateway)
    scene.hold()


@with_a_move
def crash_third_replica_amid_move(scene, old, new, staying):
    """Until the newcomer counts, the group has only two members."""
    scene.crash(scene.random.choice(staying))
    scene.hold()
    scene.lose_majority(0)


@with_a_move
def part_old_from_new_amid_move(scene, old, new, staying):
    """Each holder keeps one peer, which would make two majorities if both counted."""
    with_old, with_new = scene.random.sample(staying, 2)
    for near in (old, with_old):
        for far in (new, with_new):
            scene.do("cut", "--from", near, "--to", far)
            scene.do("cut", "--from", far, "--to", near)
    scene.hold()
    scene.lose_majority(0)


@with_a_move
def lose_power_amid_move(scene, old, new, staying):
    for _ in range(scene.random.randint(1, 3)):
        scene.crash(old, new, *staying)
        start(scene, *scene.random.sample([old, new, *staying], 4))
        scene.sleep(0.2, 1.5)
    scene.lose_majority(0)
