"""Paths between replicas that fail in part."""

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from operating import editing, fetch


def drop_large_packets(lab, source, to):
    lab.run("nft", "-f", "-", on=source, input=(
        f"table ip to_{to} {{ chain out {{ type filter hook output priority 0; "
        f"ip daddr {lab.machine(to).address} meta length > 1400 drop; }}; }}"))


@pytest.mark.timed
@pytest.mark.parametrize("one_by_one", [False, True])
def test_a_primary_whose_entries_reach_no_backup_resigns(start_lab, one_by_one):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=30) as connection:
        primary = lab.primary()
        for count, backup in enumerate(lab.backups()):
            drop_large_packets(lab, primary, backup)
            if one_by_one or count == 1:
                assert evaluate(connection, f"len('{'x' * 8000}')") == "8000"
    assert "reach neither backup" in lab.machine(primary).log.read_text()


@pytest.mark.timed
@pytest.mark.parametrize("state", ["drained", "rebuilding"])
def test_it_resigns_too_while_a_backup_could_not_take_over(start_lab, state):
    lab = start_lab(EVALUATOR)
    unfit = lab.backups()[0]
    if state == "drained":
        lab.understudy("drain", unfit)
    else:
        lab.crash(unfit)
        volume = lab.machine(unfit).state_folder / "volume"
        for name in "files", "manifest":
            (volume / name).unlink()
        (volume / "files").mkdir()  # So no copy ends.
        lab.start(unfit)
    with lab.connect(7000, timeout=30) as connection:
        primary = lab.primary()
        for backup in set("abc") - {primary}:
            drop_large_packets(lab, primary, backup)
        assert evaluate(connection, f"len('{'x' * 8000}')") == "8000"


@pytest.mark.timed
def test_a_primary_that_commits_nothing_is_down_whoever_asks(start_lab):
    lab = start_lab(EVALUATOR)
    with editing(lab) as config:
        for member in config["group"][0]["replicas"]:
            member["metrics"] = 9740
    lab.stop("a", "b", "c")
    lab.start()
    lab.wait_ready()
    with lab.connect(7000, timeout=60) as connection:
        lab.crash("backup")
        primary = lab.primary()
        for backup in set("abc") - {primary}:
            drop_large_packets(lab, primary, backup)
        connection.sendall(f"len('{'x' * 8000}')\n".encode())
        wait_for(lambda: "not being committed" in lab.group()["why"]
                 and lab.understudy("status", check=False).returncode == 3
                 and fetch(lab, primary, "/health")[0] == fetch(lab, primary, "/ready")[0] == 503,
                 "status and both probes to say so")
        lab.run("nft", "flush ruleset", on=primary)
        assert connection.recv(5) == b"8000\n"
    wait_for(lambda: fetch(lab, primary, "/ready")[0] == 200, "the primary to be ready")


@pytest.mark.timed
def test_backups_that_cannot_reach_each_other_protect_nothing(start_lab):
    lab = start_lab(EVALUATOR)
    one, other = lab.backups()
    lab.cut(source=one, to=other)
    wait_for(lambda: "the other backup" in lab.group()["why"], "status to notice")
    assert lab.understudy("status", check=False).returncode == 2
    lab.heal()
    lab.wait_ready()


def test_status_does_not_advise_trust_while_the_group_serves(start_lab):
    lab = start_lab(EVALUATOR)
    lonely = lab.backups()[0]
    for peer in set("abc") - {lonely}:
        lab.cut(source=peer, to=lonely)
        lab.cut(source=lonely, to=peer)

    def status_once_it_is_missed():
        with lab.connect(7000) as connection:
            evaluate(connection, "1")
        text = lab.understudy("status", check=False).stdout
        return "clients may have seen" in text and "DEGRADED" in text and text

    assert "trust" not in wait_for(status_once_it_is_missed, "the replica to miss entries")
