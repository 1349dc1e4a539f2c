"""What is left after several disks have failed is all used, and what cannot be known is said."""

import json

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.recovery import holding
from harness.rolling import roll
from test_recovery_last_copy import flip
from test_trust import start
from test_witnesses import ask, read, write
from upgrading import old_programs

pytestmark = pytest.mark.slow  # Until each has passed fifty times in a row.


def test_a_rescue_without_the_newest_segment_fails(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    write(lab, data, "stale")
    for _ in range(8):
        ask(lab, "0 #" + "x" * 200_000)
    write(lab, data, "confirmed")
    last = lab.primary()
    lab.stop("g1", last, *lab.backups())
    state = lab.machine(last).state_folder
    segments = {frame: path for path in (state / "log/current").glob("*.segment")
                for frame in [int.from_bytes(path.read_bytes()[16:24], "little")]}
    segments[max(segments)].unlink()
    refused = lab.understudy("export", tmp_path / "out", "--state", state, check=False)
    assert refused.returncode == 1 and "the log is damaged" in refused.stderr


@pytest.mark.parametrize("third", ["behind", "empty"])
def test_trust_merges_logs_that_are_damaged_in_different_entries(start_lab, data, third):
    lab = start_lab(EVALUATOR, data=[data])
    write(lab, data, "first")
    lab.crash("c")
    for text in "EARLY-MARK", "LATER-MARK", "confirmed":
        write(lab, data, text)
    lab.crash("a", "b", "g1")
    for name, mark in ("a", b"EARLY-MARK"), ("b", b"LATER-MARK"):
        flip(*holding(lab.machine(name).state_folder, mark)[0])
    if third == "empty":
        lab.wipe("c")
    start(lab, "a", "b", "c", "g1")
    assert "found in damaged logs" in lab.understudy("trust", "--accept-data-loss").stdout
    assert read(lab, data) == "confirmed"


def test_a_resumption_that_no_gateway_vouched_for_is_noted_for_good(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data])

    def resumptions():
        return json.loads(lab.understudy("history", "--json").stdout)["resumptions"]

    write(lab, data, "first")
    lab.start(*lab.crash("a", "b", "c"))
    write(lab, data, "vouched for")
    lab.wait_ready()
    assert resumptions() == []
    lab.start(*lab.crash("a", "b", "c", "g1"))
    write(lab, data, "not vouched for")
    wait_for(resumptions, "the note")
    for name in "abc":
        lab.wait_ready()
        lab.stop(name)
        lab.start(name)
    lab.wait_ready()
    for command in "status", "history":
        assert "without every gateway's word" in lab.understudy(command, check=False).stdout


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])
def test_trust_works_before_amid_and_after_a_roll(start_lab, data, release):
    older = old_programs(release) / "understudy"
    lab = start_lab(EVALUATOR, data=[data], program=older)
    programs = dict.fromkeys(["a", "b", "c", "g1"], older)

    def go_on_from(survivor, command):
        write(lab, data, f"on {survivor}")
        lab.stop(*programs)
        lab.wipe(*set("abc") - {survivor})
        for name, program in programs.items():
            lab.start(name, program=program)
        wait_for(lambda: lab.run(command, "trust", "--config", lab.config, "--accept-data-loss",
                                 on="router", check=False).returncode == 0, "trust", 90)
        assert read(lab, data) == f"on {survivor}"
        wait_for(lambda: all(each.get("ready") for each in lab.group()["replicas"]), "all three")

    go_on_from("a", older)
    for names, survivor, command in (("b g1", "a", UNDERSTUDY), ("", "b", older),
                                     ("a c", "c", UNDERSTUDY)):
        with lab.connect(7000, timeout=60) as session:
            for name in names.split():
                roll(lab, UNDERSTUDY, name)
                programs[name] = UNDERSTUDY
                assert evaluate(session, "1") == "1"
        go_on_from(survivor, command)
