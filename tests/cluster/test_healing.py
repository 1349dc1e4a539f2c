"""A fleet repairs itself, with no command."""

import json
import os
import shutil
import signal
import time

import pytest
from evaluator import EVALUATOR, evaluate
from fleets import folders_on, placement, start_fleet, survey, wait_whole
from harness.lab import wait_for
from harness.load import Load
from harness.servers import diod
from operating import wait_carrying


def repair_of(lab):
    return survey(lab)["groups"][0]["repair"] or {}


@pytest.mark.slow
@pytest.mark.timed
@pytest.mark.parametrize("groups, spares", [(4, 6), (32, 24)])
def test_every_machine_is_destroyed_and_no_connection_ends(start_lab, data, groups, spares):
    server = diod(data)
    lab = start_fleet(start_lab, server, groups=groups, machines=6, spares=spares, gateways=2)
    gone = []
    with Load(lab, server, connections=50 * groups) as load:
        for machine in [f"m{number}" for number in range(1, 7)]:
            seats, began = len(folders_on(lab, machine)), time.monotonic()
            gone += lab.wipe(machine)
            wait_whole(lab, without=gone)
            print(f"{machine}: {seats} replicas replaced in {time.monotonic() - began:.1f} s")
        # Nothing that these two were started with says where the groups now are.
        for gateway in "g1", "g2":
            lab.crash(gateway)
            lab.start(gateway)
            wait_carrying(lab, gateway)
        load.wait_until_flowing()
        print(load.finish().check().summary())
    changes = json.loads(lab.understudy("history", "--json").stdout)["changes"]
    assert changes and all(each["missing_s"] >= 3 for each in changes)


def test_a_holder_that_returns_late_is_deleted_once_the_group_is_whole(start_lab, data):
    lab = start_fleet(start_lab, EVALUATOR, data=[data], machines=3, spares=3)
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "open('file', 'w').write('kept')") == "4"
        lab.cut("m1")
        wait_whole(lab, without=["m1"])
        assert len(folders_on(lab, "m1")) == 1
        lab.heal()
        wait_for(lambda: not folders_on(lab, "m1"), "m1 to delete its replica", 60)
        # It is then the only machine left in its zone.
        lab.wipe("spare1")
        wait_whole(lab, without=["spare1"])
        lab.crash("m2")
        assert evaluate(client, "open('file').read()") == "kept"


def test_a_lost_zone_moves_nothing_when_its_spare_is_the_first_to_return(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, replace_after="15s", machines=4, zones=4, spares=4)
    before = placement(lab)
    machine = before["group1-b"]
    spare = machine.replace("m", "spare")
    lab.cut(machine, spare)
    wait_for(lambda: "has answered" in (repair_of(lab).get("obstacle") or ""), "the repair", 60)
    assert "its replacement waits" in lab.understudy("status", check=False).stdout
    lab.heal(spare)
    wait_for(lambda: "only lately" in repair_of(lab)["obstacle"], "the spare to refuse")
    lab.heal()
    wait_for(lambda: not repair_of(lab), "the holder to return")
    assert placement(lab) == before


def test_nothing_moves_without_a_primary_or_from_a_drained_machine(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, machines=3, spares=3)
    before = placement(lab)
    lab.understudy("drain", "m1")
    lab.crash("m1")
    wait_for(lambda: repair_of(lab).get("missing_s", 0) > 7, "the seat to be long overdue")
    assert "was drained" in lab.understudy("status", check=False).stdout
    for slot, old in enumerate(survey(lab)["groups"][0]["replicas"]):
        if old["reachable"]:
            os.kill(old["pid"], signal.SIGTERM)
            wait_for(lambda: (now := survey(lab)["groups"][0]["replicas"][slot])["ready"]
                     and now["pid"] != old["pid"], "it to restart")
    wait_for(lambda: repair_of(lab).get("missing_s", 0) > 7, "the seat to be overdue again")
    lab.crash("m2")
    time.sleep(7)
    assert placement(lab) == before
    assert not any(folders_on(lab, f"spare{number}") for number in (1, 2, 3))


def test_a_machine_that_returns_with_an_empty_disk_gets_its_seat_back(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, machines=3, groups=2)
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
        lab.wipe("m1")
        lab.start("m1")
        wait_whole(lab)
        lab.crash("m2")
        assert evaluate(client, "kept + 1") == "2"


def test_the_copies_to_a_machine_keep_to_its_rate(start_lab, data):
    (data / "big").write_bytes(os.urandom(20_000_000))
    lab = start_fleet(start_lab, EVALUATOR, data=[data], machines=3, groups=2)
    lab.config.write_text(lab.config.read_text().replace('name = "m1"',
                                                         'name = "m1"\ncopy_rate = "4MB/s"'))
    lab.understudy("apply")
    lab.crash("m1")
    for name in folders_on(lab, "m1"):
        shutil.rmtree(lab.machine("m1").state_folder / name)
    began = time.monotonic()
    lab.start("m1")
    wait_whole(lab)
    # Each has the whole rate until the service has seen the other copy.
    assert time.monotonic() - began > 2 * 20 / 4 - 2


def test_a_dead_gateway_is_retired_and_taken_back(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, machines=3, gateways=2)

    def retired():
        return [each.get("retired_gateways") for each in survey(lab)["groups"][0]["replicas"]]

    lab.route("g1")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
        lab.crash("g2")
        wait_for(lambda: retired() == [["g2"]] * 3, "g2 to be retired")
        assert "the gateway g2 was retired" in lab.understudy("history").stdout
        assert evaluate(client, "kept") == "1"

        # With g2 still listed, these two would wait for its word.
        lab.crash("m1", "m2")
        lab.start("m1")
        assert evaluate(client, "kept + 1") == "2"

        lab.start("g2")
        wait_for(lambda: retired().count([]) == 2, "g2 to be taken back")
        wait_carrying(lab, "g2")
        lab.route("g2")
        assert evaluate(client, "kept + 2") == "3"


def test_a_replica_that_was_only_stopped_is_replaced_on_a_clone_of_its_disk(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, machines=3, spares=3)
    old = next(each for each in lab.led_group()["replicas"] if each["role"] == "primary")
    machine, spare = old["machine"], old["machine"].replace("m", "spare")
    lab.wipe(spare)
    # The primary hands over as it stops, and with this delay its peers see it do so.
    lab.shape("m1", "m2", "m3", delay_ms=100)
    lab.stop(machine)
    os.kill(old["pid"], signal.SIGTERM)
    wait_for(lambda: not lab.group()["replicas"][old["slot"]]["reachable"], "it to end")
    lab.crash(machine)
    lab.shape("m1", "m2", "m3")
    shutil.copytree(lab.machine(machine).state_folder, lab.machine(spare).state_folder)
    lab.start(spare)
    wait_whole(lab, without=[machine])
    assert (lab.machine(spare).state_folder / ".machine/aside" / old["name"] / "volume").exists()
    assert "had another machine's address" in lab.understudy("status", check=False).stdout


def test_a_drained_machine_takes_no_replicas_but_its_own_on_a_new_disk(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, machines=3, spares=1)
    before = placement(lab)
    name = next(name for name, machine in before.items() if machine == "m1")
    lab.understudy("drain", "spare1")
    assert "it is drained" in lab.understudy("move", name, "--to", "spare1", check=False).stderr
    lab.understudy("drain", "spare1", "--undo")
    lab.understudy("drain", "m1")
    lab.wipe("m1")
    lab.start("m1")
    wait_whole(lab)
    assert placement(lab) == before
