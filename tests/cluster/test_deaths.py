"""What kills the runtime on several replicas becomes the logged death of one process."""

import re
import resource
import signal
import subprocess

import pytest
from deadly import MIB, OomKiller, limit_data, replica_processes, share_of, signal_runtimes
from evaluator import evaluate
from harness.lab import UNDERSTUDY, LabError, wait_for
from harness.recovery import replica
from harness.servers import redis
from operating import wait_protected

# A process for each client, which evaluates its lines. The parent notes how each one ended.
FORKING = ["/usr/bin/python3", "-c", """
import mmap, os, signal, socket
def reap(*_):
    with open("ends", "a") as ends:
        print(*os.wait(), file=ends)
def write(name):
    with open(name, "w") as file:
        return file.write(name)
def reserve():
    return mmap.mmap(-1, 2 << 30, flags=mmap.MAP_PRIVATE)
def grow(rounds):
    kept = b"x" * (100 << 20)
    return sum(range(rounds))
signal.signal(signal.SIGCHLD, reap)
listener = socket.create_server(("", 7000))
while True:
    with listener.accept()[0] as client:
        if os.fork() == 0:
            listener.close()
            for line in client.makefile():
                client.sendall(f"{eval(line)}\\n".encode())
            os._exit(0)
"""]
DATA_LIMIT = 1024 * MIB  # Less than reserve() asks for.
OOM_LIMIT = 80 * MIB  # Less than grow() takes.
GROW_FOR_EVER = b"grow(1 << 62)\n"


@pytest.fixture
def lab(start_lab, data):
    return start_lab(FORKING, data=data)


def connect(lab):
    return lab.connect(7000, timeout=60)


def has_ended(connection):
    try:
        return connection.recv(1) == b""
    except ConnectionResetError:
        return True


def servers(lab, field):
    return [each["server"][field] for each in lab.group()["replicas"] if each["reachable"]]


def wait_for_log(lab, words, count=1):
    logs = [each.log for each in lab.machines() if each.kind == "replica"]
    wait_for(lambda: sum(log.read_text().count(words) for log in logs) >= count, words, 60)


def assert_only_it_was_killed(lab, pid, bystander):
    wait_protected(lab)
    ends = wait_for(lambda: evaluate(bystander, "os.path.exists('ends') and open('ends').read()"
                                                ".split()").removeprefix("False"), "its parent")
    assert ends == str([pid, str(signal.SIGKILL.value)])
    assert servers(lab, "starts") == [1, 1, 1]
    assert not any(each["divergences"] for each in lab.group()["replicas"])


def test_only_the_guilty_process_is_killed(lab):
    limit_data(lab, DATA_LIMIT)
    with connect(lab) as bystander, connect(lab) as guilty:
        evaluate(bystander, "(secret := 42)")
        pid = evaluate(guilty, "os.getpid()")
        evaluate(guilty, "write('answered')")
        guilty.sendall(b"write('before'), reserve(), write('after')\n")
        assert has_ended(guilty)
        assert_only_it_was_killed(lab, pid, bystander)
        assert evaluate(bystander, "secret, sorted(os.listdir())") == (
            "(42, ['answered', 'before', 'ends'])")
    said = f"the group killed the server's process {pid} in log entry"
    status = lab.understudy("status").stdout
    assert said in status and "Cannot allocate memory" in status and "(python3)" in status
    wait_for_log(lab, said, 3)
    assert servers(lab, "kills") == [1, 1, 1]


def test_the_process_that_the_host_chose_is_killed(lab):
    """It is idle, and another has the processor, as when the OOM killer takes the largest."""
    with connect(lab) as large, connect(lab) as bystander:
        pid = evaluate(large, "os.getpid()")
        evaluate(large, "len(kept := b'x' * (100 << 20))")
        with OomKiller(replica_processes(lab), OOM_LIMIT, room=1):
            # A stand-in that is starved can miss one replica, which then rightly saves the process.
            for _ in range(5):
                assert evaluate(bystander, "grow(30_000_000) > 0") == "True"
                if any(servers(lab, "kills")):
                    break
        assert has_ended(large)
        assert_only_it_was_killed(lab, pid, bystander)


@pytest.mark.slow
def test_that_holds_if_the_host_strikes_only_after_the_growth_was_answered(lab):
    """No Kill can then precede the growth, and yet each replay has to get through it.

    The stand-in must be quicker than a replay, which an overloaded machine does not ensure.
    """
    with connect(lab) as large, connect(lab) as bystander:
        pid = evaluate(large, "os.getpid()")
        evaluate(large, "len(kept := b'x' * (100 << 20))")
        evaluate(bystander, "len(kept := b'y' * (100 << 20)), sum(range(30_000_000))")
        last = replica(lab, lab.primary())["executed"]
        wait_for(lambda: all(replica(lab, name)["executed"] >= last for name in "abc"), "backups")
        with OomKiller(replica_processes(lab), OOM_LIMIT, room=1, size=share_of):
            assert has_ended(large)
            assert evaluate(bystander, "kept.count(b'y') >> 20") == "100"
        assert_only_it_was_killed(lab, pid, bystander)


def test_the_whole_server_is_killed_if_one_process_after_another_is_deadly(lab):
    limit_data(lab, DATA_LIMIT)
    with connect(lab) as bystander, connect(lab) as guilty:
        evaluate(guilty, "write('answered')")
        evaluate(guilty, "signal.signal(signal.SIGCHLD, signal.SIG_DFL)")
        guilty.sendall(b"[os.wait() if os.fork() else reserve() for _ in range(1000)]\n")
        assert has_ended(bystander)
    wait_for(lambda: servers(lab, "starts") == [2, 2, 2], "the server to start again")
    wait_protected(lab)
    with connect(lab) as connection:
        assert evaluate(connection, "open('answered').read()") == "answered"


def test_redis_is_started_again_with_every_acknowledged_write(start_lab, data):
    lab = start_lab(redis(data, "--appendonly", "yes", "--proto-max-bulk-len", "4gb"))

    def ask(*command):
        return lab.run("redis-cli", "-h", "server", *command, check=False).stdout.strip()

    limit_data(lab, DATA_LIMIT)
    for count in (1, 2):
        assert ask("INCR", "count") == str(count)
        assert ask("SETRANGE", "huge", 2 << 30, "x") == ""
        wait_for(lambda: servers(lab, "starts") == [count + 1] * 3, "Redis to start again")
        wait_protected(lab)
    lab.crash()
    assert ask("GET", "count") == "2"


@pytest.mark.parametrize("limited", [1, 2])
def test_a_replica_that_gets_past_it_saves_the_process(lab, limited):
    limit_data(lab, DATA_LIMIT, [lab.primary(), *lab.backups()][:limited])
    with connect(lab) as connection:
        assert evaluate(connection, "len(reserve())") == str(2 << 30)
        wait_for_log(lab, "copying a checkpoint", limited)
        wait_protected(lab)
        lab.crash()
        assert evaluate(connection, "1 + 1") == "2"
    assert servers(lab, "kills") == [0, 0]


def test_dying_once_everywhere_kills_nothing(lab):
    with OomKiller(replica_processes(lab), OOM_LIMIT, times=1), connect(lab) as connection:
        assert evaluate(connection, "grow(30_000_000) > 0") == "True"
    wait_protected(lab)
    assert [each["runtime_deaths"] for each in lab.group()["replicas"]] == [1, 1, 1]
    assert servers(lab, "kills") == [0, 0, 0]


@pytest.mark.parametrize("crashing", ["primary", "all"])
@pytest.mark.parametrize("when", ["was ended by signal", "the group killed"])
def test_a_crash_in_the_middle_of_the_decision(lab, crashing, when):
    with (OomKiller(replica_processes(lab), OOM_LIMIT) as killer, connect(lab) as bystander,
          connect(lab) as guilty):
        victims = [lab.primary()] if crashing == "primary" else ["a", "b", "c"]
        pid = evaluate(guilty, "os.getpid()")
        evaluate(guilty, "write('answered')")
        guilty.sendall(GROW_FOR_EVER)
        wait_for_log(lab, when)
        lab.crash(*victims)
        if crashing == "primary":
            assert has_ended(guilty)
        lab.start(*victims)
        killer.watch(replica_processes(lab))
        assert has_ended(guilty)
        assert_only_it_was_killed(lab, pid, bystander)
        assert evaluate(bystander, "open('answered').read()") == "answered"


@pytest.mark.parametrize("decided", [False, True])
def test_export_gets_past_a_deadly_entry(lab, data, tmp_path, decided):
    name = lab.backups()[0]
    with connect(lab) as guilty:
        evaluate(guilty, "write('answered')")
        signal_runtimes(lab, [name], signal.SIGSTOP)  # It stores the log, and cuts no checkpoint.
        with OomKiller(replica_processes(lab) if decided else [], OOM_LIMIT):
            guilty.sendall(GROW_FOR_EVER)
            if decided:
                wait_for_log(lab, "the group killed", 3)
            else:
                wait_for(lambda: all(replica(lab, other)["server"]["stuck"]
                                     for other in set("abc") - {name}), "the request")
        lab.crash("a", "b", "c")
    export = subprocess.Popen([UNDERSTUDY, "export", tmp_path / "out", "--path", data, "--state",
                               lab.machine(name).state_folder], stderr=subprocess.PIPE, text=True)
    with OomKiller([export.pid], OOM_LIMIT) as killer:
        warnings = export.communicate()[1]
    assert export.returncode == 0, warnings
    assert (tmp_path / "out" / data.relative_to("/") / "answered").read_text() == "answered"
    assert ("The server is killed" in warnings) == bool(killer.victims[export.pid]) != decided


def test_a_process_that_two_replicas_cannot_restore_lives_on(lab):
    with connect(lab) as large:
        evaluate(large, "len(kept := reserve())")
        backups = lab.backups()
        limit_data(lab, DATA_LIMIT, backups)
        signal_runtimes(lab, backups, signal.SIGKILL)
        for name in backups:
            wait_for(lambda: "keeps dying as it restores" in replica(lab, name)["why"], name, 60)
        deaths = sum(each["runtime_deaths"] for each in lab.group()["replicas"])
        wait_for(lambda: sum(each["runtime_deaths"] for each in lab.group()["replicas"])
                 >= deaths + 2, "more deaths", 60)
        assert evaluate(large, "len(kept)") == str(2 << 30)
        limit_data(lab, resource.RLIM_INFINITY, backups)
        wait_protected(lab)
        lab.crash()
        assert evaluate(large, "len(kept)") == str(2 << 30)
    assert servers(lab, "kills") == [0, 0]


def test_a_process_whose_checkpoints_are_deadly_is_killed(start_lab, data):
    lab = start_lab(FORKING, data=data, set=['log_size="16MiB"'])
    with connect(lab) as bystander, connect(lab) as large:
        pid = evaluate(large, "os.getpid()")
        evaluate(large, "len(kept := os.urandom(1 << 20) * 200)")
        evaluate(bystander, "len(untouched := reserve())")
        with OomKiller(replica_processes(lab), OOM_LIMIT, room=1, takes=-1):
            for _ in range(24):
                assert evaluate(bystander, f"len('{'x' * MIB}')") == str(MIB)
            assert has_ended(large)
            assert_only_it_was_killed(lab, pid, bystander)

        def checkpoints():
            return [each["checkpoint"] for each in lab.group()["replicas"]]

        def all_have_cut():
            assert evaluate(bystander, f"len('{'x' * MIB}')") == str(MIB)
            return all(each["count"] for each in checkpoints())

        # A replica may copy the checkpoint that follows the kill, and cut only when more is logged.
        killed_at = int(re.search(r"largest process in log entry (\d+)", lab.logs())[1])
        wait_for(lambda: all(each["index"] >= killed_at for each in checkpoints()), "checkpoints")
        wait_for(all_have_cut, "cuts")


@pytest.mark.parametrize("cure", ["more memory", "force"])
@pytest.mark.parametrize("deadly", ["replay", "restore"])
def test_what_clients_saw_is_undone_only_by_the_operator(lab, tmp_path, deadly, cure):
    with connect(lab) as connection:
        evaluate(connection, "write('early')")
        evaluate(connection, "(kept := reserve())")
        for name in "abc" if deadly == "restore" else "":
            lab.understudy("export", tmp_path / name, "--from", name)  # For the checkpoint.
        if deadly == "replay":
            evaluate(connection, "kept.close()")
        evaluate(connection, "write('late')")
        limit_data(lab, DATA_LIMIT)
        signal_runtimes(lab, "abc", signal.SIGKILL)
        wait_for(lambda: "restart --force" in lab.understudy("status", check=False).stdout,
                 "status to name the way out")
        assert servers(lab, "kills") == [0, 0, 0]
        with pytest.raises(LabError, match="keeps dying.*restart --force"):
            lab.understudy("restart")
        if cure == "more memory":
            limit_data(lab, resource.RLIM_INFINITY, "c")
            assert evaluate(connection, "open('late').read()") == "late"
            return
        refused = lab.understudy("restart", "--force", check=False)
        assert refused.returncode == 1 and "loses for good" in refused.stderr
        entry = int(re.search(r"--accept-data-loss-from (\d+)", refused.stderr)[1])
        with pytest.raises(LabError, match="nothing was changed"):
            lab.understudy("restart", "--force", "--accept-data-loss-from", entry + 1000)
        assert servers(lab, "kills") == [0, 0, 0]
        lab.understudy("restart", "--force", "--accept-data-loss-from", entry)
    wait_protected(lab)
    lab.crash()
    with connect(lab) as connection:
        assert evaluate(connection, "open('early').read()") == "early"
