"""Labs whose replicas have state folders of an old release, and `understudy upgrade` on them."""

import functools
import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from harness.lab import ROOT, UNDERSTUDY
from operating import editing

FORMATS = ROOT / "tests" / "formats"
sys.path.insert(0, str(FORMATS))

from call_client import CallClient, build_call_server  # noqa: E402

REPLICAS = ("a", "b", "c")
RELEASES = ("0.2.0", "0.3.0", "0.4.0")
NEW_SETTINGS = {"0.2.0": ("ports", "stop_signal", "stop_timeout"), "0.3.0": (), "0.4.0": ()}

each_release = pytest.mark.parametrize("release", RELEASES)
since_0_3 = pytest.mark.parametrize("release", RELEASES[1:])


@functools.cache
def old_programs(release="0.2.0"):
    built = subprocess.check_output([FORMATS / "build-old-programs", release], text=True)
    return Path(built.strip())


def release_of(lab):
    return getattr(lab, "release", "0.2.0")


def state(lab, name):
    return lab.machine(name).state_folder


def replace_state(lab, name, source):
    shutil.rmtree(state(lab, name), ignore_errors=True)
    subprocess.run(["cp", "-a", "--no-preserve=ownership", source, state(lab, name)], check=True)


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


class Fixture:
    """A lab with a gateway, and three stopped replicas whose folders come from tests/formats."""

    def __init__(self, start_lab, folder, ending, release="0.2.0"):
        self.saved = folder / "saved"
        self.saved.mkdir()
        subprocess.run(["tar", "-xf", FORMATS / f"state-{release}-{ending}.tar.xz", "-C",
                        self.saved, "--no-same-owner"], check=True)
        self.acknowledged = json.loads((self.saved / "acknowledged.json").read_text())
        self.lab = start_lab([build_call_server(folder / "call-server")], set=['user="root"'])
        self.lab.release = release
        self.lab.stop(*REPLICAS, "g1")
        with editing(self.lab) as config:
            config["group"][0] |= {"data": ["/mnt/share"], "directory": "/mnt/share"}
        self.restore()

    def restore(self):
        for name in REPLICAS:
            replace_state(self.lab, name, self.saved / name)

    def check(self):
        """The running group has all that was acknowledged, and the server has saved its notes."""
        client = CallClient(self.lab)
        found, wanted = client.survey(), dict(self.acknowledged["tree"])
        del found["saved"], wanted["saved"]
        assert found == wanted
        assert client.read("saved").decode() == self.acknowledged["notes"]
        assert client.read("last/mapped", 4090, 24) == b"stored through a mapping"
        assert client.read("/tmp/last") == b"scratch"
        client.close()


def run_old(lab, *names):
    """Starts nodes of the old release, with a configuration that it accepts, until
    end_old_group()."""
    lab.new_config = lab.config.read_text()
    with editing(lab) as config:
        for group in config["group"]:
            for setting in NEW_SETTINGS[release_of(lab)]:
                group.pop(setting, None)
    lab.start(*names, program=old_programs(release_of(lab)) / "understudy")


def start_old_group(start_lab, server, release="0.2.0", **options):
    """Like start_lab, but the old release runs the nodes."""
    lab = start_lab(server, **options)
    names = [machine.name for machine in lab.nodes()]
    lab.release = release
    lab.wipe(*names)
    run_old(lab, *names)
    lab.run(old_programs(release) / "understudy", "init", "--config", lab.config, on="router")
    return lab


def end_old_group(lab, ending="power-loss"):
    """The machines come back with this release, whose replicas refuse to run."""
    names = [machine.name for machine in lab.nodes()]
    (lab.crash if ending == "power-loss" else lab.stop)(*names)
    lab.config.write_text(lab.new_config)
    lab.start(*names)
    lab.stop(*names)


def spawn_upgrade(lab, name, *options, environment=(), programs=None, installed=None):
    """An `installed` program must find the old ones by itself."""
    if not installed:
        options += ("--old-programs", programs or old_programs(release_of(lab)))
    return lab.spawn("env", *environment, installed or UNDERSTUDY, "upgrade",
                     "--config", lab.config, "--name", name, "--state", state(lab, name), *options,
                     on=name, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def finish(upgrades, code=0):
    """Returns what each one said."""
    said = [upgrade.communicate(timeout=120)[0] for upgrade in upgrades]
    assert [upgrade.returncode for upgrade in upgrades] == [code] * len(upgrades), said
    return said


def upgrade(lab, *options, code=0, names=REPLICAS, timeout=60, **settings):
    return finish([spawn_upgrade(lab, name, "--timeout", timeout, *options, **settings)
                   for name in names], code)


def serve(lab, names=REPLICAS):
    lab.start(*names, "g1")
    lab.wait_ready()


class Interrupter:
    """Gives the environment in which an upgrade is killed at a step after it is prepared."""

    def __init__(self, folder):
        self.library = folder / "interrupt.so"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", self.library, FORMATS / "interrupt.c"],
                       check=True)

    def at(self, step, lab, name, delay=0):
        return [f"LD_PRELOAD={self.library}", f"INTERRUPT_AT={step}", f"INTERRUPT_DELAY={delay}",
                f"INTERRUPT_FROM={state(lab, name)}/upgrade/prepared"]

    def holding(self, lab, name):
        """One step short of the point of no return, where it still answers its peers."""
        return self.at(2, lab, name, delay=600)

    def prepare_all(self, lab):
        """Leaves each folder there."""
        kill_held([spawn_upgrade(lab, name, "--timeout", 120, environment=self.holding(lab, name))
                   for name in REPLICAS])


def kill_held(upgrades):
    # Each gets there only by hearing from the others, so none is killed before all have.
    for one in upgrades:
        assert "at the step\n" in one.stdout
    for one in upgrades:
        one.kill()
    finish(upgrades, -9)
