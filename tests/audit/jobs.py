"""Commands that run inside the group beside its server, and threads that keep them busy."""

import contextlib
import re
import select
import threading
import time
from pathlib import Path
from subprocess import DEVNULL, PIPE

from .record import PATIENCE_SECONDS
from .repository import UNDERSTUDY, LabError
from .scene import GROUP

SCRIBE = Path(__file__).with_name("scribe.py").read_text()


def spawn(scene, *command, options=()):
    return scene.lab.spawn(UNDERSTUDY, "exec", "--config", scene.lab.config, "--group", GROUP,
                           *options, "--", *command, on="router", stdin=PIPE, stdout=PIPE)


def take(scene, path):
    """Removes one of the group's files, and returns what it held."""
    return scene.lab.understudy("exec", "--group", GROUP, "--", "sh", "-c", 'cat "$0" && rm "$0"',
                                path, text=False, stdin=DEVNULL).stdout


def runs_of(data):
    """[value, count] for each run of equal bytes."""
    runs, at = [], 0
    while at < len(data):
        end = re.compile(b"\\x%02x+" % data[at]).match(data, at).end()
        runs.append([data[at], end - at])
        at = end
    return runs


@contextlib.contextmanager
def repeating(scene, step, gap):
    """Calls `step` in another thread throughout the block, and for a moment on either side."""
    done = threading.Event()

    def repeat():
        while not done.wait(gap):
            step()

    with scene.meanwhile(repeat):
        try:
            scene.sleep(0.3, 0.8)
            yield
            time.sleep(0.3)
        finally:
            done.set()


class Scribe:
    """Talks to scribe.py. `status` is its exit status, once the block is over."""

    def __init__(self, scene, *options):
        self._process = spawn(scene, "/usr/bin/python3", "-c", SCRIBE, options=options)
        self.status = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._process.communicate(timeout=PATIENCE_SECONDS)
        self.status = self._process.returncode

    def ask(self, *words):
        """The answer is empty if the command has ended."""
        with contextlib.suppress(BrokenPipeError):
            self._process.stdin.raw.write(" ".join(map(str, words)).encode() + b"\n")
        if not select.select([self._process.stdout], [], [], PATIENCE_SECONDS)[0]:
            raise LabError(f"the command in the group did not answer {words}")
        return self._process.stdout.readline().decode().strip()


class Ledger:
    """A file that a scribe appends to, each time with another byte."""

    def __init__(self, scene, scribe):
        self._scene, self._scribe = scene, scribe
        self._path, self.appends = f"/var/tmp/audit-ledger-{time.time_ns()}", []

    def append(self, size):
        value, asked = len(self.appends) % 251, time.time()
        answer = self._scribe.ask("append", self._path, value, size)
        self.appends.append({"asked": asked, "value": value, "answer": answer})
        return answer

    def close(self):
        self._scene.record["ledger"] = {"appends": self.appends,
                                        "held": runs_of(take(self._scene, self._path))}
