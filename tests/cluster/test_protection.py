"""`status` says "protected" only if any one machine can die, and `drain` and `roll` agree."""

import time
from contextlib import contextmanager

import pytest
from evaluator import EVALUATOR, SOURCE, evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.recovery import replica
from operating import editing, hang_up, spawn_node, wait_carrying, wait_protected

pytestmark = pytest.mark.slow


def wait_degraded(lab, words):
    def says_so():
        done = lab.understudy("status", check=False)
        return done.returncode == 2 and words in done.stdout

    wait_for(says_so, f"status to say that {words}")


def drop(lab, machine, match):
    rules = f"table ip t {{ chain in {{ type filter hook input priority 0; {match} drop; }}; }}"
    lab.run("nft", "-f", "-", input=rules, on=machine)


def restart_without(lab, name, folder):
    """Runs that replica on a host whose `folder` is empty."""
    lab.stop(name)
    hide = ("unshare", "-m", "sh", "-ec", f'mount -t tmpfs empty {folder}; exec "$@"', "-")
    spawn_node(lab, "replica", name, name, "--state", lab.machine(name).state_folder,
               program=(*hide, UNDERSTUDY))


@contextmanager
def small_disk(lab, name, size):
    lab.crash(name)
    state = lab.machine(name).state_folder
    lab.run("mount", "-t", "tmpfs", "-o", f"size={size}", "disk", state)
    try:
        yield state
    finally:
        lab.run("umount", "--lazy", state)


def answers_again(lab):
    try:
        with lab.connect(7000, timeout=3) as client:
            return evaluate(client, "1") == "1"
    except OSError:
        return False


def end_the_server_under(lab, name):
    wait_for(lambda: lab.understudy("switchover", "--to", name, check=False).returncode == 0,
             f"{name} to lead")
    with lab.connect(7000) as client:
        assert evaluate(client, "os._exit(1)") == ""


def test_a_gateway_beside_a_replica_is_needed_once_it_is_the_last(start_lab):
    lab = start_lab(EVALUATOR)
    assert "except that of g1, its only gateway" in wait_for(
        lambda: (done := lab.understudy("status", check=False)).returncode == 0 and done.stdout,
        "protection")
    machine = lab.machine("c").address
    # The machine has two addresses, and nothing in the file shows that they are one machine's.
    other = "10.1.9.9"
    lab.run("ip", "address", "add", other, "dev", "eth0", on="c")
    lab.run("ip", "route", "add", other, "via", machine, "dev", "to-c", "onlink", on="router")
    with editing(lab) as config:
        config["gateway"].append({"name": "beside", "address": f"{other}:7401"})
    hang_up(lab, "a", "b", "c")
    spawn_node(lab, "gateway", "beside", "c")
    wait_carrying(lab, "g1", "beside")
    wait_protected(lab)

    lab.stop("g1")
    wait_degraded(lab, "carried only by beside")
    assert "no other gateway carries it" in wait_for(
        lambda: (said := lab.understudy("drain", machine, check=False).stderr).count("gateway")
        and said, "a refusal")
    lab.understudy("drain", "c", "--undo")
    wait_for(lambda: lab.understudy("drain", "b", check=False).returncode == 0, "b to be spared")


def test_two_replicas_on_one_machine_protect_nothing(start_lab):
    lab = start_lab(EVALUATOR)
    lab.crash("c")
    with editing(lab) as config:
        config["group"][0]["replicas"][2]["address"] = lab.machine("b").address + ":7401"
    hang_up(lab)
    spawn_node(lab, "replica", "c", "b", "--state", lab.folder / "second")
    wait_degraded(lab, "b and c share the machine")


def test_backups_that_can_pass_only_small_frames_protect_nothing(start_lab):
    lab = start_lab(EVALUATOR)
    one, other = lab.backups()
    for source, to in (one, other), (other, one):
        drop(lab, to, f"ip saddr {lab.machine(source).address} meta length > 1400")
    time.sleep(3)
    for _ in range(100):
        assert lab.understudy("status", check=False).returncode != 0
        time.sleep(0.3)
    for machine in one, other:
        lab.run("nft", "delete table ip t", on=machine)
    wait_protected(lab)


def test_a_host_without_the_server_is_not_ready_and_gives_way(start_lab, tmp_path):
    program = tmp_path / "opt" / "server"
    program.parent.mkdir()
    program.write_text("#!/usr/bin/python3\n" + SOURCE)
    program.chmod(0o755)
    lab = start_lab([program])
    restart_without(lab, "c", program.parent)
    wait_degraded(lab, "could not start the server again")
    end_the_server_under(lab, "c")
    wait_for(lambda: answers_again(lab), "the server to start on another host")


def test_a_host_on_which_the_server_keeps_failing_gives_way(start_lab, tmp_path):
    settings = tmp_path / "etc" / "settings"
    settings.parent.mkdir()
    settings.touch()
    lab = start_lab([*EVALUATOR[:2], f"open('{settings}').close()\n{SOURCE}"])
    restart_without(lab, "c", settings.parent)
    wait_protected(lab)
    end_the_server_under(lab, "c")
    wait_for(lambda: answers_again(lab), "the server to start on another host")


def test_a_full_disk_protects_nothing(start_lab):
    lab = start_lab(EVALUATOR)
    with small_disk(lab, "c", "200M") as state:
        lab.start("c")
        wait_protected(lab)
        lab.run("sh", "-c", f"cat /dev/zero >{state}/filler", check=False)
        wait_degraded(lab, "disk is full")
        lab.run("rm", state / "filler")
        wait_protected(lab)


def test_a_copy_that_cannot_fit_takes_no_room(start_lab, data):
    (data / "big").write_bytes(bytes(range(256)) * (48 << 12))
    lab = start_lab(EVALUATOR, data=[data])
    with small_disk(lab, "c", "40M") as state:
        def kib_copied():
            return int(lab.run("sh", "-c", f"du -sk {state}/volume || echo 0").stdout.split()[0])

        refused = lab.understudy("prefill", "--state", state, check=False)
        assert refused.returncode == 1 and "can spare only" in refused.stderr
        assert kib_copied() < 100
        lab.start("c")
        wait_for(lambda: "can spare only" in replica(lab, "c")["why"], "the replica to refuse")
        assert kib_copied() < 100
        lab.run("mount", "-o", "remount,size=300M", state)
        wait_protected(lab)


def test_a_rebuild_is_refused_if_only_the_old_checkpoint_would_fit(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data])
    with lab.connect(7000, timeout=60) as client:
        evaluate(client, "open('big', 'wb').write(bytes(range(256)) * (100 << 12))")
    with small_disk(lab, "c", "80M"):
        lab.start("c")
        wait_for(lambda: "can spare only" in replica(lab, "c")["why"], "the replica to refuse")
        assert "No space left" not in lab.machine("c").log.read_text()
