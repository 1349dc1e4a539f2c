"""Language runtimes with their own schedulers, collectors and compilers."""

import hashlib
import itertools
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness.recovery import wait_for_checkpoints
from lines import Lines
from ordeal import Load, run_ordeal
from recovery_scale import SETTINGS

SERVERS = Path(__file__).with_name("servers")


def python_asyncio(_):
    return ["/usr/bin/python3", SERVERS / "asyncio_chain.py"]


def node(_):
    return [shutil.which("node"), SERVERS / "chain.js"]


def static_go(folder):
    environment = {**os.environ, "CGO_ENABLED": "0", "GOCACHE": folder / "cache"}
    subprocess.run(["go", "build", "-o", folder / "chain", SERVERS / "chain.go"], env=environment,
                   check=True)
    return [folder / "chain"]


def session(lab):
    """Each reply depends on the session's random secret and on all of its earlier requests."""
    client = Lines(lab, 7000)
    chain, numbers = [client.read()], itertools.count()

    def step():
        request = str(next(numbers))
        chain[0] = hashlib.sha256((chain[0] + request).encode()).hexdigest()
        assert client.ask(request) == chain[0]

    return step


@pytest.mark.timed
@pytest.mark.parametrize("command", [python_asyncio, node, static_go])
def test_sessions_survive(start_lab, tmp_path, command):
    lab = start_lab(command(tmp_path), set=SETTINGS)
    idle = [session(lab) for _ in range(100)]
    with Load([session(lab) for _ in range(8)]) as load:
        load.progress(steps=200)
        wait_for_checkpoints(lab)
        run_ordeal(lab, load, lambda: [step() for step in idle])
    assert not any(each.get("divergences") for each in lab.group()["replicas"])
