"""A command in the group talks to a peer outside, through each mishap."""

import json
import sys
from pathlib import Path
from subprocess import PIPE

from . import faults, peer
from .jobs import spawn
from .mishaps import with_each_mishap
from .record import PATIENCE_SECONDS
from .repository import ROOT, LabError
from .scene import outbound_fault
from .services import set_for_group

DIALLER = Path(__file__).with_name("dialler.py").read_text()
PEER_MACHINE = "spare1"


def last_words(process):
    process.stdin.close()
    try:
        return json.load(process.stdout)
    except ValueError:
        raise LabError(f"an end of the outbound traffic exited with {process.wait()}") from None


def dial(scene, strike):
    address = scene.lab.machine(PEER_MACHINE).address
    set_for_group(scene, outbound=[f"{address}:{peer.PORT}"])
    far = scene.lab.spawn("env", f"PYTHONPATH={ROOT}", sys.executable, "-m", peer.__name__,
                          scene.lab.address, on=PEER_MACHINE, stdin=PIPE, stdout=PIPE)
    far.stdout.readline()
    near = spawn(scene, "timeout", 4 * PATIENCE_SECONDS, "/usr/bin/python3", "-c", DIALLER,
                 address, peer.PORT)
    near.stdout.readline()
    scene.sleep(0.3, 0.8)
    strike()
    scene.sleep(0.3, 0.5)
    scene.record["outbound"] = last_words(near) | last_words(far)


with_each_mishap(dial, outbound_fault)


@outbound_fault
def dial_past_an_old_primary(scene):
    dial(scene, lambda: faults.delay_old_primary(scene))
