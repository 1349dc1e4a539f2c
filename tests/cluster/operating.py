"""What an operator does by hand: edit the configuration, signal nodes, and look at them."""

import json
import os
import signal
import tomllib
from contextlib import contextmanager

from harness.lab import ROOT, UNDERSTUDY, wait_for
from harness.load import Load

EXAMPLES = ROOT / "packaging" / "examples"


def inline_toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {inline_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(inline_toml, value)) + "]"
    return json.dumps(value)


@contextmanager
def editing(lab):
    config = tomllib.loads(lab.config.read_text())
    yield config
    draft = lab.config.with_suffix(".new")
    draft.write_text("".join(f"{key} = {inline_toml(value)}\n" for key, value in config.items()))
    draft.replace(lab.config)


def takes_hang_ups(pid):
    """A node that has only just been started would die of one."""
    with open(f"/proc/{pid}/status") as status:
        blocked = next(line for line in status if line.startswith("SigBlk:"))
    return int(blocked.split()[1], 16) >> (signal.SIGHUP - 1) & 1


def hang_up(lab, *names, expect="reread"):
    """Sends SIGHUP, by default to every running node, and waits until each has acted on it."""
    for machine in lab.machines():
        if machine.pid and machine.name in (names or [machine.name]):
            wait_for(lambda: takes_hang_ups(machine.pid), f"{machine.name} to start")
            before = machine.log.read_text().count(expect)
            os.kill(machine.pid, signal.SIGHUP)
            wait_for(lambda: machine.log.read_text().count(expect) > before,
                     f"{machine.name} to say {expect}")


def spawn_node(lab, verb, name, on, *words, program=(UNDERSTUDY,)):
    """Runs a node that the lab does not know of."""
    with open(lab.folder / f"{name}.log", "a") as log:
        return lab.spawn(*program, verb, "--config", lab.config, "--name", name, *words, on=on,
                         stdout=log, stderr=log)


def fetch(lab, machine, path):
    """The HTTP status and the body."""
    output = lab.run("curl", "-s", "--noproxy", "*", "-w", "%{http_code}",
                     f"http://127.0.0.1:9740{path}", on=machine, check=False).stdout
    return int(output[-3:]), output[:-3]


def wait_protected(lab):
    wait_for(lambda: lab.understudy("status", check=False).returncode == 0, "protection", 60)


def wait_carrying(lab, *gateways):
    def carrying():
        return {each["name"] for each in lab.status()["gateways"]
                if each["reachable"] and all(group["primary"] and group["lease"]
                                             for group in each["groups"].values())}

    wait_for(lambda: carrying() >= set(gateways), f"{gateways} to carry every group")


@contextmanager
def under_load(lab, server, **options):
    """Fails unless every connection comes through the block intact, and with no long pause."""
    with Load(lab, server, connections=200, **options) as load:
        yield load
        load.wait_until_flowing()
        print(load.finish().check().summary())
