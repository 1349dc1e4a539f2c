"""Routine work, done as docs/operating.md says, while checked traffic flows."""

import json
import os
import re
import signal
import threading
import tomllib
from contextlib import suppress

import pytest
from harness.lab import UNDERSTUDY, wait_for
from harness.servers import diod, redis
from operating import editing, hang_up, spawn_node, under_load, wait_carrying, wait_protected


@pytest.fixture
def server(data):
    return diod(data)


def ask_redis(lab, *words):
    return lab.run("redis-cli", "-h", lab.address, *words).stdout.strip()


@pytest.mark.timed
def test_switchover_goes_where_it_is_told_and_enters_the_history(start_lab, server):
    lab = start_lab(server)
    chosen = []
    with under_load(lab, server) as load:
        for _ in range(4):
            chosen.append(lab.backups()[-1])
            lab.understudy("switchover", "--group", "group1", "--to", chosen[-1])
            assert lab.primary() == chosen[-1]
            load.wait_until_flowing()
            wait_protected(lab)
        lab.understudy("switchover")
        assert lab.primary() != chosen[-1]
    events = json.loads(lab.understudy("history", "--json").stdout)["events"]
    planned = [event["primary"] for event in events if "operator" in event["cause"]]
    assert planned[:-1] == chosen


@pytest.mark.timed
def test_switchover_waits_for_a_backup_that_is_catching_up(start_lab, server):
    lab = start_lab(server)
    laggard = lab.backups()[0]
    its_server = lab.machine(laggard).processes()[1:]

    def send(number):
        for process in its_server:
            os.kill(process, number)

    with under_load(lab, server) as load:
        send(signal.SIGSTOP)
        wait_for(lambda: "entries behind" in lab.understudy("status", check=False).stdout, "a lag")
        threading.Timer(1, send, [signal.SIGCONT]).start()
        lab.understudy("switchover", "--to", laggard)
        assert lab.primary() == laggard
        load.wait_until_flowing()


@pytest.mark.timed
def test_switchover_to_a_dead_replica_is_refused(start_lab, server):
    lab = start_lab(server)
    primary = lab.primary()
    [dead] = lab.stop("backup")
    refusal = lab.understudy("switchover", "--to", dead, check=False)
    assert refusal.returncode == 1 and "cannot take over" in refusal.stderr
    assert lab.primary() == primary


@pytest.mark.timed
def test_every_node_restarts_in_turn(start_lab, server):
    lab = start_lab(server, gateways=2)
    with under_load(lab, server) as load:
        for name in [lab.primary(), *lab.backups(), "g1", "g2"]:
            lab.stop(name)
            load.wait_until_flowing()
            lab.start(name)
            wait_protected(lab)
            wait_carrying(lab, "g1", "g2")


@pytest.mark.timed
def test_a_drained_machine_leads_nothing_until_it_is_undrained(start_lab, server):
    lab = start_lab(server)
    machine = lab.machine(lab.primary())
    with under_load(lab, server):
        lab.understudy("drain", machine.address)
        assert lab.primary() != machine.name
        lab.stop(machine.name)
        lab.start(machine.name)
        wait_protected(lab)
        assert "drained for maintenance" in lab.understudy("status").stdout
        lab.understudy("switchover")
        assert lab.primary() != machine.name
        lab.understudy("drain", machine.name, "--undo")
        wait_for(lambda: lab.understudy("switchover", "--to", machine.name, check=False).returncode
                 == 0, "the machine to be accepted")


def test_drain_says_when_stopping_would_stall_the_group(start_lab, server):
    lab = start_lab(server)
    first, second = lab.backups()
    lab.stop(first)
    refusal = lab.understudy("drain", second, check=False)
    assert refusal.returncode == 1 and "would stall" in refusal.stderr


@pytest.mark.timed
def test_a_member_is_replaced_at_a_new_address_and_then_leads(start_lab, server):
    lab = start_lab(server, spares=1)
    with under_load(lab, server) as load:
        [dead] = lab.crash()
        with editing(lab) as config:
            [entry] = [each for each in config["group"][0]["replicas"] if each["name"] == dead]
            entry.update(name="spare1", address=lab.machine("spare1").address + ":7400")
        hang_up(lab)
        lab.start("spare1")
        wait_protected(lab)
        lab.understudy("switchover", "--to", "spare1")
        load.wait_until_flowing()
        lab.crash("backup")


@pytest.mark.timed
def test_the_key_rotates_one_node_at_a_time(start_lab, server):
    lab = start_lab(server)
    key = lab.folder / tomllib.loads(lab.config.read_text())["key_file"]
    old_key = key.read_text()
    with under_load(lab, server) as load:
        for step in ["--add", "--retire"]:
            lab.run(UNDERSTUDY, "keygen", step, key)
            for name in ["a", "g1", "b", "c"]:
                doctor = lab.understudy("doctor", check=False)
                assert doctor.returncode == 1 and re.search(f'"{name}".*other keys', doctor.stdout)
                hang_up(lab, name)
                load.wait_until_flowing()
            lab.understudy("doctor")
        lab.crash()
    key.write_text(old_key)
    assert "different cluster key" in lab.understudy("status", check=False).stdout


@pytest.mark.timed
def test_gateways_and_groups_come_and_go(start_lab, server):
    lab = start_lab(server, spares=1, gateways=2)
    spare = lab.machine("spare1").address
    with under_load(lab, server) as load:
        lab.stop("g2")
        with editing(lab) as config:
            second = config["gateway"].pop()
            config["group"].append({
                "name": "cache", "virtual_address": "198.18.0.99", "ports": [6379],
                "command": ["redis-server", "--save", "", "--protected-mode", "no"],
                "replicas": [{"name": f"r{i}", "address": f"{spare}:{7400 + i}"}
                             for i in range(3)]})
        hang_up(lab)
        for name in ["r0", "r1", "r2"]:
            spawn_node(lab, "replica", name, "spare1", "--state", lab.folder / name)
        assert "group1" not in lab.understudy("init").stdout
        wait_carrying(lab, "g1")
        assert lab.run("redis-cli", "-h", "198.18.0.99", "ping").stdout == "PONG\n"

        with editing(lab) as config:
            config["gateway"].append(second)
            config["group"].pop()
        hang_up(lab)
        wait_for(lambda: not lab.run("ip", "route", "show", "198.18.0.99", on="g1").stdout,
                 "the removed group's routes to go")
        lab.start("g2")
        lab.route("g2")
        load.wait_until_flowing()
        lab.crash()


@pytest.mark.timed
def test_a_mistake_in_the_file_leaves_nodes_as_they_were(start_lab, server):
    lab = start_lab(server)
    with under_load(lab, server):
        with editing(lab) as config:
            config["group"][0]["comand"] = []
        hang_up(lab, expect='did you mean "command"?')


@pytest.mark.timed
def test_reload_keeps_connections_and_restart_takes_new_settings(start_lab, data):
    server = redis(data)
    lab = start_lab(server)
    with under_load(lab, server):
        lab.understudy("reload")
        lab.understudy("reload", "--signal", "none")
    ask_redis(lab, "set", "kept", "yes")
    ask_redis(lab, "save")
    with editing(lab) as config:
        config["group"][0]["command"] += ["--timeout", "777"]
    lab.understudy("restart")
    assert ask_redis(lab, "config", "get", "timeout").split() == ["timeout", "777"]
    assert ask_redis(lab, "get", "kept") == "yes"


@pytest.mark.parametrize("survivor", ["primary", "backup", "stale backup"])
def test_one_disk_is_enough_after_a_warning(start_lab, data, survivor):
    lab = start_lab(redis(data), gateways=2)
    lab.route("g2")
    assert "nothing to recover" in lab.understudy("trust", check=False).stderr
    session = lab.connect(6379)
    ask_redis(lab, "set", "kept", "yes")
    ask_redis(lab, "save")
    committed = max(each["committed"] for each in lab.group()["replicas"])
    wait_for(lambda: all(each["executed"] >= committed for each in lab.group()["replicas"]),
             "every disk to hold that")
    [kept] = lab.crash(survivor.split()[-1])
    if survivor == "stale backup":
        ask_redis(lab, "-r", "200", "incr", "lost")
    lab.route("g1")
    lab.wipe(*{"a", "b", "c"} - {kept})
    if survivor != "stale backup":
        # While every gateway can vouch for a current disk, the group soon resumes without `trust`.
        lab.start(*lab.crash("g1"))
    lab.start("a", "b", "c")
    wait_for(lambda: all(each.get("formed") for each in lab.group()["replicas"])
             and "understudy trust" in lab.understudy("status", check=False).stdout, "the advice")
    assert "already formed" in lab.understudy("init", check=False).stderr

    unconfirmed = lab.understudy("trust", check=False, input="")
    assert unconfirmed.returncode == 1 and "WARNING" in unconfirmed.stdout
    assert lab.group()["primary"] is None
    lab.understudy("trust", "--accept-data-loss", "--timeout", 30)
    with session, suppress(ConnectionError):
        session.sendall(b"PING\r\n")
        assert session.recv(7) == b"", "a connection from before the loss is still served"
    wait_protected(lab)
    assert ask_redis(lab, "get", "kept") == "yes"
    assert ask_redis(lab, "get", "lost") == ""
    # The numbers of the lost entries, which g2 saw last, are now used again.
    for count in [1, 400]:
        ask_redis(lab, "-r", count, "incr", "new")
        lab.start(*lab.crash())
        wait_protected(lab)
    assert ask_redis(lab, "get", "new") == "401"
    assert not any(each["divergences"] for each in lab.group()["replicas"])
