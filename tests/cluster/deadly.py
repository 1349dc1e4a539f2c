"""Makes a lab's runtimes die, by means that work on any machine and exhaust none."""

import collections
import contextlib
import os
import resource
import select
import signal
import threading
from pathlib import Path

from harness.usage import family_of

MIB = 2**20


def memory_of(pid, file="status", label="RssAnon:"):
    """How much anonymous memory a process has touched; nothing if it is gone."""
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{pid}/{file}").read_text().splitlines():
            if line.startswith(label):
                return int(line.split()[1]) * 1024
    return 0


def share_of(pid):
    """The same, with a page that forks share divided among them."""
    return memory_of(pid, "smaps_rollup", "Pss_Anon:")


def ticks_of(pid):
    """For how many hundredths of a second a process has run its own code."""
    with contextlib.suppress(OSError):
        return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11])
    return 0


class OomKiller:
    """Watches the descendants of `parents` for processes that have touched more than the limit.

    If a parent has more of them than `room`, it kills the oldest, or the one that `takes` picks. It
    stops after `times` victims of one parent.
    """

    def __init__(self, parents, limit, times=None, room=0, takes=0, size=None):
        self._handles = contextlib.ExitStack()
        self.watch(parents)
        self.victims = collections.defaultdict(set)
        self._rule = limit, times, room, takes, size or memory_of
        self._done = threading.Event()
        self._thread = threading.Thread(target=self._watch)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._done.set()
        self._thread.join()
        self._handles.close()

    def watch(self, parents):
        self._parents = {pid: self._handles.enter_context(open(os.pidfd_open(pid), "rb"))
                         for pid in parents}

    def _survivors(self):
        """A dead parent's number may be a stranger's by now."""
        return (pid for pid, handle in self._parents.items()
                if not select.select([handle], [], [], 0)[0])

    def _watch(self):
        limit, times, room, takes, size = self._rule
        while not self._done.wait(0.005):
            for parent in self._survivors():
                large = [pid for pid in family_of(parent)[1:] if size(pid) > limit]
                if len(large) > room and len(self.victims[parent]) != times:
                    self.victims[parent].add(large[takes])
                    send(large[takes], signal.SIGKILL)


def send(pid, number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def replica_processes(lab):
    return [each.pid for each in lab.nodes() if each.kind == "replica"]


def signal_runtimes(lab, names, number):
    for pid in [pid for name in names for pid in lab.machine(name).processes()[1:]]:
        send(pid, number)


def limit_data(lab, size, names="abc"):
    """Has the host refuse those replicas' processes, present and future, more private memory."""
    for name in names:
        for pid in lab.machine(name).processes():
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_DATA, (size, resource.RLIM_INFINITY))
