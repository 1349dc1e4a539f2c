"""Paths between replicas that fail in part."""

from evaluator import EVALUATOR, evaluate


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
