"""Which process pays when checkpoints keep taking the runtimes down."""

import contextlib
import re
from pathlib import Path

import deadly
from deadly import MIB
from evaluator import evaluate
from harness.lab import wait_for
from test_deaths import FORKING, OOM_LIMIT, assert_only_it_was_killed, connect, has_ended


def test_shared_memory_counts_when_deadly_cuts_cost_a_process(start_lab, data, monkeypatch):
    def unless_reserving(pid, memory_of=deadly.memory_of):
        """So that only the cuts of `large` are deadly, though the bystander is over the limit."""
        memory = memory_of(pid)
        with contextlib.suppress(OSError):
            mapped = re.search(r"VmData:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
            return memory if mapped and int(mapped[1]) * 1024 < 2048 * MIB else 0
        return 0

    monkeypatch.setattr(deadly, "memory_of", unless_reserving)
    lab = start_lab(FORKING, data=data, set=['log_size="16MiB"'])
    with connect(lab) as bystander, connect(lab) as large:
        evaluate(bystander, "len(untouched := reserve()), len(own := os.urandom(1 << 20) * 150)")
        evaluate(large, "len(own := os.urandom(1 << 20) * 90)")
        evaluate(large, "(kept := mmap.mmap(-1, 180 << 20)).write(own), kept.write(own)")
        pid = evaluate(large, "os.getpid()")
        with deadly.OomKiller(deadly.replica_processes(lab), OOM_LIMIT, room=1, takes=-1):
            for _ in range(24):
                assert evaluate(bystander, f"len('{'x' * MIB}')") == str(MIB)
            kill = wait_for(lambda: re.search(r"killed process (\d+)", lab.logs(1000)), "one", 120)
            assert kill[1] == pid, "it took the process with more private memory, and less in all"
            assert has_ended(large)
            assert_only_it_was_killed(lab, pid, bystander)
