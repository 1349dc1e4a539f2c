"""A pytest plugin that stops a node of each lab about once a second, often for long enough to
cause a takeover. It finds what an overloaded machine would, but far sooner:

    ./dev test repeat -p tests.cluster.stalls TEST
"""

import contextlib
import os
import random
import signal
import threading
import time
from pathlib import Path

import pytest


def stall_one(lab):
    nodes, primary = lab.nodes(), lab.group()["primary"]
    node = random.choices(nodes, [3 if each.name == primary else 1 for each in nodes])[0]
    if ") T " in Path(f"/proc/{node.pid}/stat").read_text():
        return
    seconds = random.uniform(0.08, 0.35)
    print(f"{time.strftime('%T', time.gmtime())} stopping {node.name} for {seconds:.2f} s")
    os.kill(node.pid, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(node.pid, signal.SIGCONT)


@pytest.fixture(autouse=True)
def stalls(monkeypatch):
    from harness.lab import Lab, LabError  # conftest.py has put it on the path by now.

    ended, stalling, up, pause = threading.Event(), threading.Lock(), Lab.up, Lab.pause

    def keep_stalling(lab):
        while not ended.wait(random.expovariate(1)):
            with stalling, contextlib.suppress(LabError, OSError, IndexError):  # Nodes come and go.
                stall_one(lab)

    def up_with_stalls(lab, *words, **options):
        if not up(lab, *words, **options).bare:
            threading.Thread(target=keep_stalling, args=[lab]).start()
        return lab

    def pause_between_stalls(lab, *machines):
        with stalling:
            return pause(lab, *machines)

    monkeypatch.setattr(Lab, "up", up_with_stalls)
    monkeypatch.setattr(Lab, "pause", pause_between_stalls)
    yield
    ended.set()
