"""The kernel's own OOM killer. UNDERSTUDY_CGROUP names a control group in which the test may make
others. tests/old_kernel/real-kernel provides one: see journal/logged-deaths.md."""

import os
from pathlib import Path

import pytest
from deadly import MIB
from harness.lab import wait_for
from harness.servers import redis
from lines import Lines
from operating import wait_protected

PARENT = os.environ.get("UNDERSTUDY_CGROUP")


@pytest.fixture
def confine():
    groups = []

    def confine(lab, name, limit):
        Path(PARENT, "cgroup.subtree_control").write_text("+memory")
        groups.append(Path(PARENT, f"understudy-{os.getpid()}-{name}"))
        groups[-1].mkdir()
        (groups[-1] / "memory.max").write_text(str(limit))
        for pid in lab.machine(name).processes():
            (groups[-1] / "cgroup.procs").write_text(str(pid))

    yield confine
    for group in groups:
        wait_for(lambda: not (group / "cgroup.procs").read_text(), "the lab to end")
        group.rmdir()


@pytest.mark.skipif(not PARENT, reason="needs UNDERSTUDY_CGROUP")
@pytest.mark.parametrize("step", [2 * MIB, 400 * MIB])
def test_redis_outgrows_its_machines(confine, start_lab, data, step):
    lab = start_lab(redis(data, "--appendonly", "yes", "--enable-debug-command", "yes"),
                    timeout=200,
                    set=['memory_limit="4GiB"'])  # Or Redis would be refused the memory in time.
    for name in "abc":
        confine(lab, name, 200 * MIB)
    client = Lines(lab, 6379)
    client.connection.settimeout(120)
    count = 0
    with pytest.raises((AssertionError, ConnectionError), match="closed|reset"):
        while True:
            count = int(client.ask("INCR count").removeprefix(":"))
            # This writes nothing to the files, so the next Redis starts small.
            client.ask(f"DEBUG POPULATE {step // 4096} {count} 4000")
    wait_protected(lab)
    assert int(lab.run("redis-cli", "-h", "server", "GET", "count").stdout) in (count, count + 1)
    assert {each["server"]["starts"] for each in lab.group()["replicas"]} == {2}
