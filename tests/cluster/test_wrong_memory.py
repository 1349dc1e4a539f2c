"""One replica's memory changes by itself, as with a bad chip."""

import contextlib
import os

from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.recovery import replica
from test_known_issues import expect, still_open

PATIENCE = 120


def overwrite(machine, address, old, new):
    """Returns whether any of its processes had the old bytes there."""
    found = False
    for pid in machine.processes()[1:]:
        with contextlib.suppress(OSError), open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
            if os.pread(memory.fileno(), len(old), address) == old:
                found |= os.pwrite(memory.fileno(), new, address) == len(new)
    return found


@still_open("wrong-memory-spreads-with-an-image")
def test_one_backups_wrong_memory_reaches_no_client(start_lab):
    lab = start_lab(EVALUATOR, set=['log_size = "64MiB"'])
    primary = lab.primary()
    faulty, absent = sorted(set("abc") - {primary})

    def checkpoints(kind):
        return wait_for(lambda: replica(lab, primary).get("checkpoint"), "a reply", PATIENCE)[kind]

    with lab.connect(7000, timeout=PATIENCE) as client:
        address = int(evaluate(client, "(c := __import__('ctypes'))"
                                       ".addressof(kept := c.create_string_buffer(b'good'))"))
        lab.understudy("drain", faulty, check=False)
        lab.stop(absent)
        wait_for(lambda: overwrite(lab.machine(faulty), address, b"good", b"evil"), "the bytes",
                 PATIENCE)
        borrowed = checkpoints("borrowed")
        while checkpoints("borrowed") == borrowed:
            lab.understudy("switchover", "--to", primary, check=False)
            count = checkpoints("count")
            evaluate(client, "0 #" + "x" * (9 << 20))
            wait_for(lambda: checkpoints("count") > count, "a checkpoint", PATIENCE)

        lab.crash(primary, faulty)
        lab.start(primary, faulty)
        expect(evaluate(client, "kept.value") == "b'good'", "the client read the wrong bytes")
