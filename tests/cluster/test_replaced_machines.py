"""A caller is known by its name and its address together."""

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from operating import editing, hang_up, spawn_node, wait_carrying


@pytest.mark.parametrize("kind, name", [("replica", "a"), ("gateway", "g1")])
def test_a_replaced_machine_that_boots_again_is_refused(start_lab, kind, name):
    lab = start_lab(EVALUATOR, spares=1)
    old = lab.machine("spare1")
    with editing(lab) as config:  # Only the old machine reads this.
        nodes = config["gateway"] if kind == "gateway" else config["group"][0]["replicas"]
        nodes[0]["address"] = old.address + ":7400"
    state = ["--state", old.state_folder] if kind == "replica" else []
    spawn_node(lab, kind, name, "spare1", *state)
    log = lab.folder / f"{name}.log"
    wait_for(lambda: f"does not list {name} at {old.address}" in log.read_text(), "a refusal", 10)
    with lab.connect(7000) as client:
        assert evaluate(client, "1") == "1"


def test_a_gateway_may_move_before_the_replicas_have_the_file(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=30) as client:
        with editing(lab) as config:
            config["gateway"][0]["address"] = lab.machine("g1").address + ":7411"
        hang_up(lab, "g1")
        assert evaluate(client, "1") == "1"
        lab.crash("a")
        lab.start("a")
        lab.wait_ready()
        wait_carrying(lab, "g1")
        assert evaluate(client, "2") == "2"
