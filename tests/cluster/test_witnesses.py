"""Whatever was confirmed is missed when disks lose it: the group stalls, and says why."""

import shutil

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from operating import editing, hang_up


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
    with pytest.raises(Exception, match="waited"):
        wait_for(lambda: lab.group().get("primary"), "a primary without the write", 3)
    lab.start(primary)
    assert read(lab, data) == "confirmed"


def go_back(lab, data, disks, other_disk="empty"):
    """Both holders of a write lose it, and go on without g1. `disks` gets the true ones."""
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
    lab.primary()
    return holders


@pytest.mark.parametrize("other_disk", ["old", "empty"])
def test_a_gateway_that_is_heard_late_stops_a_group_that_went_back(
        start_lab, data, tmp_path, other_disk):
    lab = start_lab(EVALUATOR, data=[data])
    go_back(lab, data, tmp_path, other_disk)
    lab.heal()
    wait_for_stall(lab, "clients may have seen")
    trust(lab)
    assert read(lab, data) == "first"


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
    for segment in (lab.machine("b").state_folder / "log/current").glob("*.segment"):
        segment.write_bytes(segment.read_bytes().replace(b"printf confirmed", b"printf CONFIRMED"))
    lab.heal()
    lab.start("a", "b")
    with pytest.raises(Exception, match="waited"):
        wait_for(lambda: lab.group().get("primary"), "a primary without the write", 3)
    lab.start("c")
    assert read(lab, data) == "confirmed"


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
