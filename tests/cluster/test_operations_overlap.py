"""Maintenance that meets other maintenance, or a command that is still running."""

import json
import os
import subprocess
import tomllib

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from operating import editing, hang_up, wait_carrying, wait_protected
from viewing import inside, mount, needs_fuse


def rotate_key(lab):
    key = lab.folder / tomllib.loads(lab.config.read_text())["key_file"]
    for step in ("--add", "--retire"):
        lab.run(UNDERSTUDY, "keygen", step, key)
        hang_up(lab)


def lead_from_a_new_machine(lab):
    [dead] = lab.crash("backup")
    with editing(lab) as config:
        [entry] = [each for each in config["group"][0]["replicas"] if each["name"] == dead]
        entry.update(name="spare1", address=lab.machine("spare1").address + ":7400")
    hang_up(lab)
    lab.start("spare1")
    wait_protected(lab)
    lab.understudy("switchover", "--to", "spare1")


def test_a_watch_outlives_the_key(start_lab):
    lab = start_lab(EVALUATOR)
    watch = lab.spawn(UNDERSTUDY, "status", "--config", lab.config, "--watch", "--json",
                      on="router", stdout=subprocess.PIPE, text=True)

    def gateways_keys():
        return json.loads(watch.stdout.readline())["gateways"][0].get("keys")

    [old] = wait_for(gateways_keys, "a first answer")
    rotate_key(lab)
    wait_for(lambda: old not in (gateways_keys() or [old]), "an answer under the new key")


@pytest.mark.parametrize("change", [rotate_key, lead_from_a_new_machine])
def test_a_command_outlives_keys_and_members(start_lab, change):
    lab = start_lab(EVALUATOR, spares=1)
    command = lab.spawn(UNDERSTUDY, "exec", "--config", lab.config, "--timeout", 20, "--", "cat",
                        on="router", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    print("before", file=command.stdin, flush=True)
    assert command.stdout.readline() == "before\n"
    change(lab)
    assert command.communicate("after\n")[0] == "after\n" and command.returncode == 0


@needs_fuse
def test_an_open_file_in_a_view_outlives_the_key(start_lab, data, tmp_path):
    content = os.urandom(16 << 20)
    (data / "file").write_bytes(content)
    lab = start_lab(EVALUATOR, data=[data])
    mount(lab, tmp_path / "view", "--path", data)
    with open(inside(lab, tmp_path / "view/file"), "rb", buffering=0) as file:
        rotate_key(lab)
        assert file.read() == content


def test_drain_clears_only_one_machine_of_a_group(start_lab):
    lab = start_lab(EVALUATOR)
    wait_protected(lab)
    first, second = lab.backups()
    lab.understudy("drain", first)
    refusal = lab.understudy("drain", second, check=False)
    assert refusal.returncode == 1 and f'"{first}" is drained too' in refusal.stderr


def test_rotating_the_key_keeps_its_access_list(tmp_path):
    def run(*command):
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    key = tmp_path / "key"
    run(UNDERSTUDY, "keygen", key)
    run("setfacl", "-m", "d:u:88:r", tmp_path)
    for change, step in ((["-m", "u:77:r"], "--add"), (["-b"], "--retire")):
        run("setfacl", *change, key)
        before = run("getfacl", key)
        run(UNDERSTUDY, "keygen", step, key)
        assert run("getfacl", key) == before


@pytest.mark.slow
def test_init_waits_for_as_long_as_the_copies_advance(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data])
    lab.wipe("a", "b", "c")
    (data / "file").write_bytes(os.urandom(80 << 20))
    lab.start()
    lab.run(*"tc qdisc replace dev to-c root tbf rate 40mbit burst 256k latency 50ms".split(),
            on="router")
    lab.understudy("init", "--timeout", 10)


def test_a_roll_leaves_the_operators_drain_as_it_is(start_lab):
    lab = start_lab(EVALUATOR)
    lab.understudy("drain", "b", check=False)
    assert "can be spared" in lab.understudy("roll", "b", "--", "false", check=False).stdout
    assert [each["draining"] for each in lab.group()["replicas"]] == [False, True, False]


def test_a_gateway_that_has_stepped_aside_is_still_needed_if_it_is_the_last(start_lab):
    lab = start_lab(EVALUATOR, gateways=2)
    wait_carrying(lab, "g1", "g2")
    lab.understudy("roll", "g1", "--", "sh", "-c", "kill $PPID", check=False)
    lab.stop("g2")
    wait_carrying(lab, "g1")
    again = lab.understudy("roll", "--timeout", 2, "g1", "--", "false", check=False)
    assert "can be spared" not in again.stdout and "cannot spare g1" in again.stderr


def test_a_reload_that_is_refused_changes_nothing(start_lab):
    lab = start_lab(EVALUATOR)
    sound = lab.config.read_text()
    with lab.connect(7000, timeout=60) as client:
        with editing(lab) as config:
            config["group"][0]["replicas"].reverse()
        hang_up(lab, expect="takes a restart")
        assert evaluate(client, "1") == "1"
        lab.config.write_text(sound)
        lab.run("sh", "-c", "echo 1 > /proc/sys/net/ipv6/conf/all/disable_ipv6", on="g1")
        with editing(lab) as config:
            group = config["group"][0]
            group["virtual_address"] = [group["virtual_address"], "2001:db8::1"]
        hang_up(lab, "g1", expect="carries on")
        assert evaluate(client, "2") == "2"
    lab.config.write_text(sound)


def test_a_group_is_not_down_because_this_machine_cannot_reach_its_primary(start_lab):
    lab = start_lab(EVALUATOR, spares=1)
    cut = lab.primary()
    lab.cut(source="spare1", to=cut)

    def says_so():
        lab.understudy("switchover", "--to", cut, check=False)
        status = lab.run(UNDERSTUDY, "status", "--config", lab.config, on="spare1", check=False)
        return status.returncode != 3 and "this machine cannot reach" in status.stdout

    wait_for(says_so, "the backups to be believed")
