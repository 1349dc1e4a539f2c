"""A log's last write goes bad while its replica is down."""

from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.recovery import holding
from log_frames import BLOCK, frames


def test_damage_to_a_long_last_write_is_noticed(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=30) as client:
        assert evaluate(client, "1 #" + "precious" * 100) == "1"
    wait_for(lambda: holding(lab.machine("c").state_folder, b"precious" * 100), "c to store it")
    lab.crash("c")
    log = frames(lab, "c")
    last = max(at for at, each in enumerate(log) if b"precious" in each.payloads)
    for later in log[last + 1:]:  # So that none shows that it was durable.
        later.overwrite(0, bytes(BLOCK))
    log[last].overwrite(600, b"#")
    lab.start("c")
    lab.wait_ready()
    assert "the log is damaged" in lab.machine("c").log.read_text()
