"""Whatever was confirmed is missed when disks lose it: the group stalls, and says why."""

import os
import shutil

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.recovery import holding
from log_frames import frames
from operating import editing, hang_up, wait_carrying


def ask(lab, expression):
    def attempt():
        try:
            with lab.connect(7000, timeout=30) as connection:
                return evaluate(connection, expression)
        except ConnectionRefusedError:
            return None

    return wait_for(attempt, "the group to serve", 60)


def write(lab, data, text):
    assert ask(lab, f"open('{data}/note', 'wb', 0).write(b'{text}')") == str(len(text))


def read(lab, data):
    return ask(lab, f"open('{data}/note').read()")


def wait_for_stall(lab, reason):
    def has_stalled():
        group = lab.group()
        return not group.get("primary") and any(reason in each.get("why", "")
                                                for each in group["replicas"])

    wait_for(has_stalled, f"a stall, because {reason}")


def serves_nobody_for_a_while(lab, seconds=3):
    with pytest.raises(Exception, match="waited"):
        wait_for(lambda: lab.group().get("primary"), "a primary without the write", seconds)


def trust(lab):
    """It refuses while a replica that has yet to hear the gateway still leads."""
    wait_for(lambda: lab.understudy("trust", "--accept-data-loss", check=False).returncode == 0,
             "the operator's way out")


def lose_the_backups_disk(lab, away, reason):
    """Afterwards only the primary holds what was written while `away` was down."""
    primary = lab.primary()
    [backup] = set("abc") - {primary, away}
    lab.crash(primary, backup)
    lab.wipe(backup)
    lab.start(backup, away)
    wait_for_stall(lab, reason)
    lab.start(primary)


def test_a_write_that_a_command_confirmed_outlasts_a_lost_disk(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data])
    write(lab, data, "first")
    [away] = lab.crash("backup")
    lab.understudy("exec", "--", "sh", "-c", f"printf confirmed > {data}/note", input="")
    lose_the_backups_disk(lab, away, "clients may have seen")
    assert read(lab, data) == "confirmed"


def test_a_command_is_answered_only_once_a_gateway_or_all_disks_know(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data])
    lab.cut("g1")
    assert lab.understudy("exec", "--", "echo", "three", input="").stdout == "three\n"
    lab.crash("backup")
    with pytest.raises(Exception, match="timed out"):
        lab.understudy("exec", "--", "echo", "two", input="", timeout=3)
    lab.heal()
    assert lab.understudy("exec", "--", "echo", "stamped", input="").stdout == "stamped\n"


@pytest.mark.parametrize("command", [["restart"], ["reload", "--signal", "none"]])
def test_an_operator_is_answered_only_once_a_gateway_or_all_disks_know(start_lab, command):
    lab = start_lab(EVALUATOR)
    lab.cut("g1")
    lab.understudy(*command)
    lab.crash("backup")
    unsure = lab.understudy(*command, "--timeout", "3", check=False)
    assert unsure.returncode == 1 and "could undo it" in unsure.stderr
    lab.heal()
    lab.understudy(*command)


def test_a_gateway_that_is_removed_takes_nothing_with_it(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data], gateways=2)
    lab.route("g2")
    write(lab, data, "first")
    lab.cut("g1")
    [away] = lab.crash("backup")
    write(lab, data, "confirmed")
    lab.stop("g2")
    with editing(lab) as config:
        config["gateway"] = [each for each in config["gateway"] if each["name"] != "g2"]
    primary = lab.primary()
    [backup] = set("abc") - {primary, away}
    hang_up(lab, primary, backup)
    lab.crash(primary, backup)
    lab.wipe(backup)
    lab.heal()
    lab.route("g1")
    lab.start(backup, away)
    wait_for(lambda: lab.status()["gateways"][0]["reachable"], "the other gateway")
    serves_nobody_for_a_while(lab)
    lab.start(primary)
    assert read(lab, data) == "confirmed"


def list_gateways(lab, gateways):
    with editing(lab) as config:
        config["gateway"] = gateways
    hang_up(lab, *(each.name for each in lab.nodes() if each.kind == "replica"))


def start_without_g2(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data], gateways=2)
    with editing(lab) as config:
        both = config["gateway"]
    list_gateways(lab, both[:1])
    lab.route("g1")
    write(lab, data, "first")
    return lab, both


def test_a_new_gateway_confirms_nothing_that_the_old_one_could_deny(start_lab, data):
    lab, both = start_without_g2(start_lab, data)
    lab.crash("backup")
    lab.cut("g1")
    list_gateways(lab, both)
    lab.route("g2")
    wait_carrying(lab, "g2")
    with pytest.raises(TimeoutError):
        lab.connect(7000, timeout=2).close()
    with pytest.raises(Exception, match="timed out"):
        lab.understudy("exec", "--", "echo", input="", timeout=2)
    wait_for(lambda: "are new" in lab.understudy("status", check=False).stdout, "the reason")
    lab.heal()
    assert read(lab, data) == "first"


@pytest.mark.parametrize("told", ["g1", "every disk"])
def test_a_gateway_that_came_and_went_takes_nothing_with_it(start_lab, data, told):
    """The file loses g2 while no replica runs, so nobody hears of that."""
    lab, both = start_without_g2(start_lab, data)
    away = lab.backups()[0]
    cut_g1, lose_a_replica = lambda: lab.cut("g1"), lambda: lab.crash(away)
    before, after = (lose_a_replica, cut_g1) if told == "g1" else (cut_g1, lose_a_replica)
    before()
    list_gateways(lab, both)
    lab.route("g2")
    write(lab, data, "second")
    after()
    write(lab, data, "confirmed")
    primary = lab.primary()
    [backup] = set("abc") - {primary, away}
    lab.crash(primary, backup, "g2")
    with editing(lab) as config:
        config["gateway"] = both[:1]
    lab.wipe(backup)
    lab.heal()
    lab.route("g1")
    lab.start(backup, away)
    serves_nobody_for_a_while(lab)
    lab.start(primary)
    assert read(lab, data) == "confirmed"


def go_back(lab, data, disks, other_disk="old"):
    """Both holders of a write lose it, and start without g1. `disks` gets the true ones."""
    write(lab, data, "first")
    [away] = lab.crash("backup")
    holders = sorted(set("abc") - {away})
    lab.pause(*holders)
    for name in holders:
        shutil.copytree(lab.machine(name).state_folder, disks / "old" / name)
    lab.resume(*holders)
    write(lab, data, "confirmed")
    lab.crash(*holders)
    for name in holders:
        shutil.copytree(lab.machine(name).state_folder, disks / "true" / name)
    lab.wipe(*holders)
    for name in holders if other_disk == "old" else holders[:1]:
        shutil.copytree(disks / "old" / name, lab.machine(name).state_folder, dirs_exist_ok=True)
    lab.cut("g1")
    lab.start()
    if other_disk == "old":
        lab.primary()
    return holders


@pytest.mark.parametrize("meanwhile", ["nothing", "restarts", "rebuilds"])
def test_a_gateway_that_is_heard_late_stops_a_group_that_went_back(
        start_lab, data, tmp_path, meanwhile):
    lab = start_lab(EVALUATOR, data=[data])
    go_back(lab, data, tmp_path)
    if meanwhile != "nothing":
        for _ in range(10):  # The log passes the write's place, and is then trimmed.
            lab.understudy("exec", "--", "true", input="")
        for name in "abc":
            lab.understudy("export", "--from", name, tmp_path / name)
        for name in "abc":
            lab.stop(name)
            if meanwhile == "rebuilds":
                lab.wipe(name)
            lab.start(name)
            wait_for(lambda: all(each.get("ready") for each in lab.group()["replicas"]), "all")
    lab.heal()
    wait_for_stall(lab, "clients may have seen")
    trust(lab)
    assert read(lab, data) == "first"


def test_an_old_and_an_empty_disk_wait_for_every_gateway(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    go_back(lab, data, tmp_path, other_disk="empty")
    serves_nobody_for_a_while(lab, 7)
    wait_for_stall(lab, "waiting to hear from every gateway")
    lab.heal()
    wait_for_stall(lab, "clients may have seen")
    trust(lab)
    assert read(lab, data) == "first"


def test_a_loss_is_remembered_when_every_node_restarts(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    go_back(lab, data, tmp_path)
    lab.heal()
    wait_for(lambda: all("gone on without" in each.get("why", "")
                         for each in lab.group()["replicas"]), "all three to know")
    lab.stop("a", "b", "c", "g1")
    lab.start()
    wait_for_stall(lab, "clients may have seen")
    trust(lab)
    assert read(lab, data) == "first"


def test_two_replicas_serve_after_clean_restarts_with_a_gateway_down(start_lab):
    lab = start_lab(EVALUATOR, gateways=3)
    lab.route("g1")
    primary, (dead, other) = lab.primary(), lab.backups()
    with lab.connect(7000, timeout=30) as client:
        lab.crash(dead, "g3")
        for name in other, primary, other:
            assert evaluate(client, "1") == "1"
            lab.stop(name, "g2")
            lab.start(name, "g2")
        assert evaluate(client, "2") == "2"


def test_the_true_disks_end_the_stall_with_the_write(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    holders = go_back(lab, data, tmp_path)
    lab.heal()
    wait_for_stall(lab, "clients may have seen")
    lab.wipe(*holders)
    for name in holders:
        shutil.copytree(tmp_path / "true" / name, lab.machine(name).state_folder,
                        dirs_exist_ok=True)
    lab.start()
    assert read(lab, data) == "confirmed"
    lab.wait_ready()


def test_two_bad_logs_wait_for_the_third_that_has_a_command_s_write(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data])
    write(lab, data, "first")
    lab.cut("g1")
    lab.understudy("exec", "--", "sh", "-c", f"printf confirmed > {data}/note", input="")
    lab.crash("a", "b", "c")
    lab.wipe("a")
    while found := holding(lab.machine("b").state_folder, b"printf confirmed"):
        segment, offset = found[0]
        with open(segment, "r+b") as file:
            os.pwrite(file.fileno(), b"P", offset)
    lab.heal()
    lab.start("a", "b")
    serves_nobody_for_a_while(lab)
    lab.start("c")
    assert read(lab, data) == "confirmed"


def test_an_entry_is_not_left_as_the_last_write_where_damage_would_pass_for_a_tear(start_lab):
    lab = start_lab(EVALUATOR)
    assert ask(lab, "'precious'") == "precious"

    def pauses_after_entries():
        log = frames(lab, lab.backups()[0])
        start = max(at for at, each in enumerate(log) if b"precious" in each.payloads)
        return "".join("e" if each.payloads else "-" for each in log[start:]).count("e-")

    wait_for(lambda: pauses_after_entries() >= 6, "writes that follow an idle group's entries")


def test_a_replica_that_trust_left_out_never_overwrites_later_writes(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    write(lab, data, "first")
    lab.crash("c")
    for _ in range(3):  # Each of these opens an era, which c does not learn of.
        lab.crash("a")
        lab.start("a")
        read(lab, data)
    lab.crash("a", "b", "g1")
    lab.wipe("a")
    lab.start("a", "c", "g1")
    trust(lab)
    write(lab, data, "after")
    lab.wait_ready()
    lab.crash("a")
    lab.start("b")
    assert read(lab, data) == "after"
