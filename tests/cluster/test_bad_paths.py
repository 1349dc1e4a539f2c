"""Paths between replicas that fail in part."""

from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for


def test_a_primary_whose_entries_reach_no_backup_resigns(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=30) as connection:
        assert evaluate(connection, "1") == "1"
        primary = lab.primary()
        rules = ("table ip narrow { chain out { type filter hook output priority 0; "
                 f"ip daddr {{ {', '.join(lab.machine(name).address for name in lab.backups())} }} "
                 "meta length > 1400 drop; }; }")
        lab.run("nft", "-f", "-", input=rules, on=primary)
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
