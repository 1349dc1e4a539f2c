"""State folders that are another group's, or from before a restore, and files that disagree."""

import shutil

import pytest
from evaluator import EVALUATOR
from harness.lab import UNDERSTUDY, wait_for
from harness.recovery import replica
from operating import editing, fetch, hang_up
from test_witnesses import read, write


def state(lab, name):
    return lab.machine(name).state_folder


def put_back(lab, name, disk):
    lab.wipe(name)
    shutil.copytree(disk, state(lab, name), dirs_exist_ok=True)


@pytest.fixture
def restored(start_lab, data, tmp_path):
    """The group has been formed anew, and c runs on its disk from before that."""
    lab = start_lab(EVALUATOR, data=[data])
    for _ in range(30):
        write(lab, data, "before")
    lab.understudy("export", "--from", "c", tmp_path / "nightly")
    lab.crash("a", "b", "c")
    shutil.copytree(state(lab, "c"), tmp_path / "old")
    lab.wipe("a", "b", "c")
    lab.start()
    lab.understudy("init")
    put_back(lab, "c", tmp_path / "old")
    lab.start("c")
    write(lab, data, "current")
    return lab


def test_an_export_never_comes_from_before_a_restore(restored, data, tmp_path):
    wait_for(lambda: replica(restored, "c").get("executed"), "c to run its checkpoint")
    restored.understudy("export", tmp_path / "out")
    assert (tmp_path / "out" / data.relative_to("/") / "note").read_text() == "current"
    for options in [], ["--checkpoint-only"]:
        refused = restored.understudy("export", tmp_path / "stale", "--from", "c", "--timeout", 1,
                                      *options, check=False)
        assert "does not follow the group's primary" in refused.stderr


def test_an_empty_replica_joins_the_group_that_the_gateway_knows(restored, data):
    restored.pause("a")
    restored.wipe("b")
    restored.start("b")
    wait_for(lambda: "do not agree" in replica(restored, "b").get("why", ""), "b to hear c")
    restored.resume("a")
    assert read(restored, data) == "current"
    assert "its disk is of group" in replica(restored, "c")["why"]


def test_trust_refuses_disks_of_different_groups(restored):
    restored.crash("b")
    wait_for(lambda: restored.group()["state"] == "down" and replica(restored, "c")["reachable"]
             and replica(restored, "a")["role"] != "primary", "the stall")
    refused = restored.understudy("trust", "--accept-data-loss", "--timeout", 1, check=False)
    assert "different groups" in refused.stderr


def test_a_replica_refuses_another_group_s_folder(start_lab):
    lab = start_lab(EVALUATOR, groups=2)
    lab.crash("a1", "a2")
    refused = lab.run(UNDERSTUDY, "replica", "--config", lab.config, "--name", "a1", "--state",
                      state(lab, "a2"), on="a1", check=False, timeout=10)
    assert 'holds the state of group "group2"' in refused.stderr


def test_init_keeps_files_whose_logs_are_lost(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data])
    lab.crash("a", "b", "c")
    lab.wipe("a")
    for name in "bc":
        shutil.rmtree(state(lab, name) / "log")
    lab.start()
    refused = lab.understudy("init", check=False)
    assert refused.returncode == 1 and "not their log" in refused.stderr
    assert lab.group()["state"] == "down"


@pytest.mark.parametrize("change", [
    lambda group: group.update(virtual_address="198.18.0.77"),
    lambda group: group["replicas"].append(group["replicas"].pop(0))], ids=["address", "order"])
def test_status_shows_a_change_that_the_replicas_have_not_taken(start_lab, change):
    lab = start_lab(EVALUATOR)
    with editing(lab) as config:
        change(config["group"][0])
    done = lab.understudy("status", check=False)
    assert done.returncode == 3 and "another virtual address or order" in done.stdout


def test_a_gateway_keeps_its_metrics_port_if_the_new_one_is_refused(start_lab):
    lab = start_lab(EVALUATOR)
    for metrics, answer in (9740, "reread"), ("192.0.2.1:9740", "cannot apply"):
        with editing(lab) as config:
            config["gateway"][0]["metrics"] = metrics
        hang_up(lab, "g1", expect=answer)
        assert fetch(lab, "g1", "/health")[0] == 200
