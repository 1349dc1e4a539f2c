"""Gateways, groups and builds come and go, as docs/operating.md says, with crashes between."""

import contextlib
import shutil

from .repository import LabError, editing, hang_up, spawn_node, wait_carrying
from .scene import second_fault

GATEWAY_MACHINE, GROUP_MACHINE = "spare5", "spare6"
NEW_ADDRESS = "198.18.0.99"


def stop(process):
    process.terminate()
    process.wait(30)


@second_fault
def add_gateway(scene):
    """It carries every client while a primary that only it still hears is replaced."""
    lab, address = scene.lab, scene.lab.machine(GATEWAY_MACHINE).address
    scene.note("add the gateway g3")
    with editing(lab) as config:
        config["gateway"].append({"name": "g3", "address": f"{address}:7400"})
    hang_up(lab, scene.backup)
    if scene.random.random() < 0.5:
        scene.crash(scene.primary)
        scene.hold()
        scene.start(scene.primary)
        scene.wait_until_answered()
    hang_up(lab)
    lab.run("sysctl", "net.ipv4.ip_forward=1", on=GATEWAY_MACHINE)
    gateway = spawn_node(lab, "gateway", "g3", GATEWAY_MACHINE)
    wait_carrying(lab, "g3")
    route = (lab.address, "via", address, "dev", f"to-{GATEWAY_MACHINE}", "onlink")
    lab.run("ip", "route", "add", *route, on="router")
    scene.wait_until_protected()
    primary = lab.primary()
    for peer in sorted(set(scene.replicas) - {primary}):
        scene.do("cut", "--from", peer, "--to", primary)
        scene.do("cut", "--from", primary, "--to", peer)
    scene.hold()
    scene.do("heal")
    scene.note("remove the gateway g3")
    lab.run("ip", "route", "del", *route, on="router")
    stop(gateway)
    with editing(lab) as config:
        config["gateway"].pop()
    hang_up(lab)


@contextlib.contextmanager
def without_gateway(scene):
    """Takes one that is not running out of the file, and then adds it again."""
    scene.note(f"remove the gateway {scene.gateway}")
    with editing(scene.lab) as config:
        before = config["gateway"]
        config["gateway"] = [each for each in before if each["name"] != scene.gateway]
    yield
    scene.note(f"add the gateway {scene.gateway}")
    with editing(scene.lab) as config:
        config["gateway"] = before
    hang_up(scene.lab)


@second_fault
def remove_gateway(scene):
    """The primary may die when only one replica has reread the file."""
    scene.do("route", scene.other_gateway)
    scene.do("stop", scene.gateway)
    with without_gateway(scene):
        hang_up(scene.lab, *scene.random.choice([scene.replicas, [scene.backup]]))
        scene.crash(scene.primary)
        scene.hold()


@second_fault
def remove_dead_gateway_in_outage(scene):
    """It may be the only one to know of a write, so two restarted replicas wait for the third."""
    scene.crash(scene.gateway)
    scene.sleep(0.5, 1)
    scene.crash(*scene.replicas)
    with without_gateway(scene):
        *pair, third = scene.random.sample(scene.replicas, 3)
        scene.start(*pair)
        scene.lose_majority(left="unfit pair")
        scene.start(third)
        scene.wait_until_answered()


@second_fault
def add_and_remove_group(scene):
    """The gateways reread their file while they hold packets for a group without a primary."""
    lab, names = scene.lab, ["r0", "r1", "r2"]
    address = lab.machine(GROUP_MACHINE).address

    def reload_gateways(crash):
        if crash:
            scene.crash(lab.primary())
        hang_up(lab, *scene.gateways)
        scene.hold()

    early = scene.random.random() < 0.5
    scene.note("add a group")
    with editing(lab) as config:
        config["group"].append({
            "name": "added", "virtual_address": NEW_ADDRESS, "ports": [6379],
            "command": ["redis-server", "--save", "", "--protected-mode", "no"],
            "replicas": [{"name": name, "address": f"{address}:{7400 + index}"}
                         for index, name in enumerate(names)]})
    reload_gateways(crash=early)
    replicas = [spawn_node(lab, "replica", name, GROUP_MACHINE, "--state", lab.folder / name)
                for name in names]
    lab.understudy("init", "--group", "added")
    wait_carrying(lab, *scene.gateways)
    if lab.run("redis-cli", "-h", NEW_ADDRESS, "INCR", "new").stdout != "1\n":
        raise LabError("the added group does not serve")
    scene.note("remove the group")
    with editing(lab) as config:
        config["group"].pop()
    reload_gateways(crash=not early)
    for name, replica in zip(names, replicas):
        stop(replica)
        shutil.rmtree(lab.folder / name)


@second_fault
def upgrade_and_back(scene):
    """Each build has to restore the other's checkpoint, copy it, and take over from it."""
    for options in (("--program", scene.other_build), ()):
        for turn, name in enumerate(scene.random.sample(scene.replicas, 3) + scene.gateways):
            scene.do("stop", name)
            if turn == 1:
                scene.wipe(name)
            scene.start(name, options=options)
            scene.wait_until_protected()
            if turn == 0:
                scene.do("pause", primary := scene.lab.primary())
                scene.hold()
                scene.do("resume", primary)
                scene.lab.wait_ready()
                scene.wait_until_protected()
