"""A server that reaches a limit of its machines gets Linux's error, and the group carries on."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.servers import diod
from old_kernel import ON_OLD_KERNEL
from operating import editing, wait_protected

MIB = 1 << 20

HELPERS = """
import errno, mmap, time
kept = []
def reserve(mebibytes, flags=mmap.MAP_PRIVATE, protection=3):
    kept.append(mmap.mmap(-1, int(mebibytes * 2**20), flags, protection))
def touch(memory):
    for start in range(0, len(memory), 2**22):
        memory[start:start + 2**22:4096] = b"x" * 1024
        time.sleep(0.01)
def in_child(work):
    if (child := os.fork()) == 0:
        work()
        time.sleep(1000)
    return child
def until_refused(step, most):
    for count in range(most):
        try:
            step()
        except OSError as error:
            return errno.errorcode[error.errno], count
    return "never", most
"""


class Machines:
    """Gives each replica files of its own in place of some in /proc, and resource limits."""

    def __init__(self, folder, limits=""):
        self.folder = folder
        self.program = folder / "understudy"
        self.program.write_text(f"""#!/bin/sh
[ "$1" = replica ] || exec {UNDERSTUDY} "$@"
exec prlimit {limits} unshare --mount --propagation slave sh -c '
  mount --bind {folder}/$5.meminfo /proc/meminfo &&
  mount --bind {folder}/$5.mappings /proc/sys/vm/max_map_count && exec "$0" "$@"' {UNDERSTUDY} "$@"
""")
        self.program.chmod(0o755)
        for name in "abc":
            self.set(name)

    def set(self, name, mebibytes=4096, mappings=65530, free=None):
        size, left = (f"{each * 1024:12} kB" for each in (mebibytes, free or mebibytes))
        for kind, text in (("meminfo", f"MemTotal: {size}\nMemAvailable: {left}\n"),
                           ("mappings", f"{mappings:<12}\n")):
            with open(os.open(self.folder / f"{name}.{kind}", os.O_WRONLY | os.O_CREAT), "w") as to:
                to.write(text)


@pytest.fixture
def machines(tmp_path):
    return Machines(tmp_path)


def session(lab):
    client = lab.connect(7000, timeout=60)
    evaluate(client, f"exec({HELPERS!r}, globals())")
    return lambda expression: eval(evaluate(client, expression))


def fill(ask, step, most):
    """The error that ended it, and after how many steps. All is given back."""
    return ask(f"(until_refused(lambda: ({step}), {most}), kept.clear())[0]")


def assert_no_runtime_died(lab):
    wait_protected(lab)
    assert [replica["runtime_deaths"] for replica in lab.group()["replicas"]] == [0, 0, 0]


def test_mappings_follow_the_least_machine_as_it_changes(start_lab, machines):
    def mappings_allowed():
        error, count = fill(ask, "reserve(2**-8, protection=len(kept) % 2)", 70000)
        assert error == "ENOMEM"
        return count

    lab = start_lab(EVALUATOR, program=machines.program)
    ask = session(lab)
    assert 57000 < mappings_allowed() < 57338
    low = lab.backups()[0]
    logged = max(each["last_index"] for each in lab.group()["replicas"])
    wait_for(lambda: all(each["executed"] >= logged for each in lab.group()["replicas"]),
             "every replica to have made those mappings, and freed them")
    machines.set(low, mappings=20000)
    note = f"{low}: this machine allows the server 11808 mappings"
    wait_for(lambda: note in lab.understudy("status", check=False).stdout, "a note")
    assert note in lab.understudy("doctor", check=False).stdout
    wait_for(lambda: mappings_allowed() < 11808, "the lower limit")
    assert_no_runtime_died(lab)

    lab.crash(low)
    assert mappings_allowed() < 11808
    machines.set(low)
    lab.start(low)
    wait_for(lambda: mappings_allowed() > 57000, "the higher limit")


@pytest.mark.timed
def test_the_default_memory_limit_bounds_what_all_processes_touch(start_lab, machines):
    machines.set("c", mebibytes=800)
    lab = start_lab(EVALUATOR, program=machines.program)
    ask = session(lab)
    assert ask("os.sysconf('SC_PHYS_PAGES') * 4096") == 400 * MIB
    assert ask("until_refused(lambda: (reserve(300), time.sleep(0.1)), 20)") == ("never", 20)
    ask("[in_child(lambda: (reserve(100), touch(kept[-1]))) for _ in range(2)], time.sleep(1)")
    assert_no_runtime_died(lab)
    lab.crash()
    error, count = ask("until_refused(lambda: (reserve(20), touch(kept[-1])), 30)")
    assert error == "ENOMEM" and 2 <= count <= 12


@pytest.mark.timed
def test_a_memory_limit_that_is_set_counts_what_is_untouched(start_lab):
    lab = start_lab(EVALUATOR)
    with editing(lab) as config:
        config["group"][0]["memory_limit"] = "1GiB"
    lab.understudy("restart")
    ask = session(lab)
    assert ask("os.sysconf('SC_PHYS_PAGES') * 4096") == 1024 * MIB
    assert ask("until_refused(lambda: (reserve(600), time.sleep(0.3)), 5)") == ("ENOMEM", 1)


@pytest.mark.timed
def test_a_process_that_touches_more_than_the_machines_have_is_killed_alone(start_lab, machines):
    for name in "abc":
        machines.set(name, mebibytes=512)
    lab = start_lab(EVALUATOR, program=machines.program)
    ask = session(lab)
    assert ask("until_refused(lambda: reserve(128), 6)") == ("never", 6)
    touch_all = "[touch(memory) for memory in kept], os._exit(0)"
    assert ask(f"os.waitpid(in_child(lambda: ({touch_all})), 0)[1]") == 9
    assert "out of memory: process" in lab.understudy("status", check=False).stdout
    assert_no_runtime_died(lab)
    assert ask("len(kept)") == 6


def test_buffers_cannot_fill_the_machines(start_lab, machines):
    for name in "abc":
        machines.set(name, mebibytes=512)
    lab = start_lab(EVALUATOR, program=machines.program)
    ask = session(lab)
    step = "kept.append(socket.socketpair()), kept[-1][0].send(bytes(200_000)), time.sleep(1e-4)"
    error, count = fill(ask, step, 4000)
    assert error in ("ENOBUFS", "ENFILE") and count > 1000
    assert_no_runtime_died(lab)


def test_the_replicas_own_limits_become_the_servers(start_lab, tmp_path):
    lab = start_lab(EVALUATOR, program=Machines(tmp_path, "--nofile=640 --nproc=30000").program)
    ask = session(lab)
    error, count = fill(ask, "reserve(1, mmap.MAP_SHARED)", 1000)
    assert error == "ENFILE" and 250 < count < 320
    assert ask("until_refused(lambda: in_child(int), 200)") == ("EAGAIN", 159)
    assert "allows the server 160 processes" in lab.understudy("doctor", check=False).stdout
    assert_no_runtime_died(lab)


def test_a_replica_refuses_to_start_under_a_limit_that_would_kill_it(start_lab, tmp_path):
    lab = start_lab(EVALUATOR)
    lab.crash("c")
    done = lab.run("prlimit", "--cpu=1000", UNDERSTUDY, "replica", "--config", lab.config, "--name",
                   "c", "--state", lab.machine("c").state_folder, on="c", check=False, timeout=10)
    assert done.returncode != 0 and "LimitCPU=infinity" in done.stderr


def test_diod_serves_40000_connections_on_linux_6_1_through_a_crash(start_lab, data):
    def served():
        for client in clients:
            print(file=client.stdin, flush=True)
        return sum(int(client.stdout.readline()) for client in clients)

    lab = start_lab(diod(data), program=ON_OLD_KERNEL)
    script = Path(__file__).with_name("many_sessions.py")
    clients = [lab.spawn(sys.executable, script, lab.address, data, port, 5000, text=True,
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE)
               for port in range(20000, 60000, 5000)]
    assert served() == 40_000
    assert_no_runtime_died(lab)
    lab.crash()
    assert served() == 40_000
