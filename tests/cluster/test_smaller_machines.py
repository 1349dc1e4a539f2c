"""A server that no longer fits its machines is restored all the same, with memory on the disk."""

import contextlib
from pathlib import Path

from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from operating import wait_protected
from test_limits import MIB, Machines

# Each page of the table starts with its own offset, unless `changed` says otherwise.
TABLE = """
import mmap
table, changed = mmap.mmap(-1, 160 << 20, mmap.MAP_PRIVATE), {}
for at in range(0, len(table), 4096):
    table[at:at + 4] = at.to_bytes(4)
def wrong():
    return [at for at in range(0, len(table), 4096)
            if int.from_bytes(table[at:at + 4]) != changed.get(at, at if at < 160 << 20 else 0)][:5]
def change():
    table[5 << 20:(5 << 20) + 4] = (7).to_bytes(4)
    changed[5 << 20] = 7
    for start, size in (9 << 20, 4096), ((9 << 20) + 4096, 3 << 19), (20 << 20, 5 << 20):
        table.madvise(mmap.MADV_DONTNEED, start, size)
        changed.update(dict.fromkeys(range(start, start + size, 4096), 0))
    table.resize(161 << 20)
def wrong_in_a_child():
    if os.fork() == 0:
        os._exit(len(wrong()))
    return os.wait()[1]
"""


def await_checkpoints(lab, client):
    wanted = max(each["executed"] for each in lab.group()["replicas"])

    def is_done():
        for _ in range(10):
            evaluate(client, "0 " + "#" * 60000)
        return all((each["checkpoint"] or {}).get("index", 0) > wanted
                   for each in lab.group()["replicas"])
    wait_for(is_done, "checkpoints", timeout=120)


def test_sessions_survive_a_return_with_too_little_memory(start_lab, tmp_path):
    def lose_power(mebibytes):
        lab.crash("a", "b", "c")
        for name in "abc":
            machines.set(name, mebibytes)
        lab.start("a", "b", "c")

    machines = Machines(tmp_path)
    lab = start_lab(EVALUATOR, program=machines.program, set=['log_size = "16MiB"'])
    client = lab.connect(7000, timeout=120)
    evaluate(client, f"exec({TABLE!r}, globals())")
    await_checkpoints(lab, client)
    lose_power(176)
    assert evaluate(client, "wrong(), change(), wrong(), wrong_in_a_child()") == "([], None, [], 0)"
    wait_protected(lab)
    assert max(each["memory_used"] for each in lab.group()["replicas"]) < 100 * MIB
    await_checkpoints(lab, client)
    lose_power(4096)
    assert evaluate(client, "wrong()") == "[]"


def test_a_sparse_heap_takes_only_its_own_size_of_the_disk(start_lab, tmp_path):
    machines = Machines(tmp_path)
    lab = start_lab(EVALUATOR, program=machines.program, set=['log_size = "16MiB"'])
    client = lab.connect(7000, timeout=120)
    slices = "range(0, len(heap), 2 << 20)"
    evaluate(client, "len(heap := __import__('mmap').mmap(-1, 160 << 20, 2))")
    evaluate(client, f"[(heap.seek(at + 4096), heap.write(b'x' * 200_000)) for at in {slices}][0]")
    await_checkpoints(lab, client)
    lab.crash("a", "b", "c")
    machines.set("a", free=200)
    lab.start("a", "b", "c")
    wait_protected(lab)
    files = {}
    for pid in lab.machine("a").processes():
        for link in Path(f"/proc/{pid}/map_files").glob("*"):
            with contextlib.suppress(OSError):
                if "/#" in str(link.readlink()):  # A nameless file.
                    files[link.stat().st_size] = link.stat().st_blocks * 512
    assert max(files) > 150 * MIB and files[max(files)] < 40 * MIB
    lab.understudy("switchover", "--to", "a")
    page = "bytes(4096) + b'x' * 200_000 + bytes((2 << 20) - 204_096)"
    assert evaluate(client, f"all(heap[at:at + (2 << 20)] == {page} for at in {slices})") == "True"
