"""Paths between replicas that fail in part."""

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for


@pytest.mark.parametrize("one_by_one", [False, True])
def test_a_primary_whose_entries_reach_no_backup_resigns(start_lab, one_by_one):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=30) as connection:
        primary = lab.primary()
        for count, backup in enumerate(lab.backups()):
            lab.run("nft", "-f", "-", on=primary, input=(
                f"table ip to_{backup} {{ chain out {{ type filter hook output priority 0; "
                f"ip daddr {lab.machine(backup).address} meta length > 1400 drop; }}; }}"))
            if one_by_one or count == 1:
                assert evaluate(connection, f"len('{'x' * 8000}')") == "8000"
    assert "reach neither backup" in lab.machine(primary).log.read_text()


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
