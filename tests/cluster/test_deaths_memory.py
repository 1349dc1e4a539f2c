"""Who is blamed when a machine runs out of memory: the server only if it outgrew its share."""

import signal

import pytest
from deadly import MIB, OomKiller, memory_of, replica_processes, signal_runtimes, ticks_of
from evaluator import evaluate
from harness.lab import wait_for
from harness.recovery import replica
from operating import wait_protected
from test_deaths import FORKING, assert_only_it_was_killed, connect, has_ended, servers
from test_known_issues import expect, still_open
from test_limits import Machines

# Each keeps what it has touched, and computes for a second or for ever.
TAKE = "len(kept := b'x' * ({} << 20)) + sum(range({}))"
A_WHILE, FOR_EVER = 60_000_000, 1 << 62


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path)
    for name in "abc":
        machines.set(name, mebibytes=400)
    return machines


@pytest.fixture
def lab(start_lab, data, machines):
    return start_lab(FORKING, data=data, program=machines.program)


def end_whole_replicas_above(lab, size, ends):
    """As under memory.oom.group, with a service manager that starts each replica again."""
    for name in ends:
        if max(map(memory_of, lab.machine(name).processes()), default=0) > size:
            lab.crash(name)
            lab.start(name)
            ends[name] += 1


@pytest.mark.parametrize("forks", [False, True])
def test_a_request_that_takes_down_whole_replicas_is_got_past(lab, forks):
    ends = dict.fromkeys("abc", 0)

    def has_decided():
        end_whole_replicas_above(lab, 330 * MIB, ends)
        assert min(ends.values()) < 5
        return "the group killed" in lab.logs()

    with connect(lab) as bystander, connect(lab) as guilty:
        evaluate(bystander, "(secret := 42)")
        pid = evaluate(guilty, "os.getpid()")
        request = TAKE.format(340, FOR_EVER)
        if forks:
            evaluate(guilty, "signal.signal(signal.SIGCHLD, signal.SIG_DFL)")
            request = f"os.wait()[1] if os.fork() else {request}"
        guilty.sendall(f"{request}\n".encode())
        wait_for(has_decided, "a decision", 120)
        if forks:
            assert guilty.recv(2) == b"9\n"
        else:
            assert has_ended(guilty)
            assert_only_it_was_killed(lab, pid, bystander)
        assert evaluate(bystander, "secret") == "42"


def test_a_request_that_ends_whole_replicas_without_evidence_is_got_past(lab):
    ends = dict.fromkeys("abc", 0)

    def has_decided():
        end_whole_replicas_above(lab, 80 * MIB, ends)
        assert min(ends.values()) < 12
        return "the group killed" in lab.logs()

    with connect(lab) as bystander, connect(lab) as guilty:
        evaluate(bystander, "(secret := 42)")
        pid = evaluate(guilty, "os.getpid()")
        guilty.sendall(f"{TAKE.format(100, FOR_EVER)}\n".encode())
        wait_for(has_decided, "a decision", 240)
        assert has_ended(guilty)
        assert_only_it_was_killed(lab, pid, bystander)


def test_crashes_during_a_request_that_fits_kill_nothing(lab):
    ends = dict.fromkeys("abc", 0)
    with connect(lab) as innocent:
        innocent.sendall(f"{TAKE.format(100, 4 * A_WHILE)} > 0\n".encode())
        wait_for(lambda: end_whole_replicas_above(lab, 80 * MIB, ends) or min(ends.values()) >= 3,
                 "three crashes of each", 120)
        assert innocent.recv(5) == b"True\n"
    assert not any(servers(lab, "kills"))


@pytest.mark.slow
@still_open("crashes-got-an-innocent-request-killed")
def test_nine_crashes_just_after_an_allocation_kill_nothing(lab):
    ends = dict.fromkeys("abc", 0)

    def have_crashed():
        end_whole_replicas_above(lab, 80 * MIB, ends)
        expect("the group killed" not in lab.logs(), "a kill")
        return min(ends.values()) >= 9

    with connect(lab) as innocent:
        innocent.sendall(f"{TAKE.format(100, 4 * A_WHILE)} > 0\n".encode())
        wait_for(have_crashed, "nine crashes of each", 240)


@pytest.mark.slow
def test_any_number_of_crashes_during_a_computation_kill_nothing(lab):
    def computes(name):
        return any(ticks_of(pid) > 30 and memory_of(pid) > MIB and pid not in replicas
                   for pid in lab.machine(name).processes())

    with connect(lab) as innocent:
        evaluate(innocent, "0")
        innocent.sendall(f"sum(range({8 * A_WHILE})) > 0\n".encode())
        for _ in range(10):
            replicas = replica_processes(lab)
            wait_for(lambda: "the group killed" in lab.logs() or all(map(computes, "abc")),
                     "the computation", 60)
            assert "the group killed" not in lab.logs()
            for name in "abc":
                lab.crash(name)
            for name in "abc":
                lab.start(name)
        assert innocent.recv(5) == b"True\n"
    assert not any(servers(lab, "kills"))


def test_runtimes_that_a_neighbour_gets_killed_are_no_evidence(lab, machines):
    with connect(lab) as innocent:
        signal_runtimes(lab, "abc", signal.SIGSTOP)
        innocent.sendall(f"{TAKE.format(100, A_WHILE)} > 0\n".encode())
        wait_for(lambda: all(each["lag_ms"] > 500 for each in lab.group()["replicas"]), "its entry")
        for name in "abc":
            machines.set(name, mebibytes=400, free=80)
        with OomKiller(replica_processes(lab), 80 * MIB):
            signal_runtimes(lab, "abc", signal.SIGCONT)
            wait_for(lambda: any(servers(lab, "kills"))
                     or all(replica(lab, name)["runtime_deaths"] >= 4 for name in "abc"),
                     "four deaths of each", 60)
            assert "other programs leave too little" in lab.understudy("status", check=False).stdout
        for name in "abc":
            machines.set(name, mebibytes=400)
        assert innocent.recv(5) == b"True\n"
    wait_protected(lab)
    assert servers(lab, "kills") == [0, 0, 0]


def test_a_server_that_does_not_grow_outlasts_a_neighbour(lab, machines):
    with connect(lab) as innocent:
        evaluate(innocent, TAKE.format(100, 0))
        wait_for(lambda: all((each["memory_used"] or 0) > 100 * MIB
                             for each in lab.group()["replicas"]), "its measurement")
        for name in "ab":
            machines.set(name, mebibytes=400, free=1)

        def is_held_to_less():
            evaluate(innocent, "1")
            return all(each["limits"]["memory"] < 80 * MIB for each in lab.group()["replicas"])

        wait_for(is_held_to_less, "the lower limit")
        assert evaluate(innocent, "__import__('time').sleep(2)") == "None"
    assert not any(each["runtime_deaths"] for each in lab.group()["replicas"])


@pytest.mark.slow
def test_a_primary_that_was_restored_to_disk_gets_nothing_killed(start_lab, data, machines):
    def count_on(name):
        evaluate(innocent, "0")
        return (replica(lab, name).get("memory_used") or 0) // MIB

    def limit():
        evaluate(innocent, "0")
        return replica(lab, "c")["limits"]["memory"] // MIB

    def lead_from(name):
        wait_protected(lab)
        if lab.primary() != name:
            lab.understudy("switchover", "--to", name)
        assert evaluate(innocent, "__import__('time').sleep(2) or len(kept) >> 20") == "120"

    lab = start_lab(FORKING, set=['log_size="16MiB"'], data=data, program=machines.program)
    with connect(lab) as innocent:
        evaluate(innocent, TAKE.format(120, 0))
        for _ in range(60):  # Until every replica has a checkpoint of that.
            evaluate(innocent, "0 #" + "x" * MIB)
        wait_protected(lab)
        for name in "ab":
            machines.set(name, mebibytes=400, free=16)
        lab.stop("a")
        lab.start("a")
        wait_for(lambda: 0 < count_on("a") < 80 and limit() < 100, "the low count and limit", 60)
        for name in "ac":
            lead_from(name)
    assert "out of memory" not in lab.logs()
