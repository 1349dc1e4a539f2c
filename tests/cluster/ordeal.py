"""What an ordinary server must come through with its connections: a crash, a rebuild from an empty
disk, and a second crash onto the rebuilt replica."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.lab import wait_for


class Load:
    """Calls each of `steps` over and over, on a thread of its own. A step checks its replies."""

    def __init__(self, steps):
        self.counts = [0] * len(steps)
        self.slowest = 0.0
        self._stopping = threading.Event()
        self._pool = ThreadPoolExecutor(len(steps))
        self._runs = [self._pool.submit(self._run, *each) for each in enumerate(steps)]

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        self._stopping.set()
        self._pool.shutdown()
        if not failure:
            self._raise_failures()

    def progress(self, steps=2):
        """Waits until every thread has done some more."""
        before = list(self.counts)

        def done():
            self._raise_failures()
            return all(now >= then + steps for now, then in zip(self.counts, before))

        wait_for(done, "the load to make progress", timeout=60)

    def _run(self, index, step):
        while not self._stopping.is_set():
            start = time.monotonic()
            step()
            self.slowest = max(self.slowest, time.monotonic() - start)
            self.counts[index] += 1

    def _raise_failures(self):
        for run in self._runs:
            if run.done():
                run.result()


def run_ordeal(lab, load, check):
    """Calls `check` after each crash, with the load still running."""
    load.progress()
    [rebuilt] = lab.crash("primary")
    load.progress()
    check()

    lab.wipe(rebuilt)
    lab.start(rebuilt)
    lab.wait_ready(timeout=180)

    # The other backup falls behind, so that only the rebuilt one can be elected. It is drained
    # too: a ready copy may lag by half a second, and would then hand over without having served.
    other = next(name for name in lab.backups() if name != rebuilt)
    wait_for(lambda: lab.understudy("drain", other, check=False).returncode == 0, "the drain", 180)
    [primary] = set("abc") - {rebuilt, other}
    wait_for(lambda: lab.understudy("switchover", "--to", primary, check=False).returncode == 0,
             f"{primary} to lead", 180)
    lab.cut(other)
    load.progress()
    lab.crash(primary)
    lab.heal(other)
    load.progress()
    assert lab.primary() == rebuilt
    check()
    assert lab.primary() == rebuilt
