"""Old machines and disks that return during or after a restore in a fleet."""

import os
import random
import shutil
import signal
import subprocess
import time
import tomllib
from contextlib import suppress

import pytest
from evaluator import EVALUATOR, evaluate
from fleets import folders_on, placement, start_fleet, survey, wait_whole
from harness.lab import UNDERSTUDY, LabError, wait_for
from operating import inline_toml, wait_carrying
from test_far_copy import mirror, run
from test_known_issues import expect, still_open

OLD = ["m1", "m2", "m3"]
NEW = ["spare1", "spare2", "spare3"]


def start_with_image(start_lab, data, image, **options):
    """The image has the report "saved", and the group has gone on to "ruined"."""
    (data / "report").write_text("saved")
    lab = start_fleet(start_lab, EVALUATOR, "never", data=[data], **options)
    lab.understudy("export", image, "--image")
    ask(lab, "open('report', 'w').write('ruined')")
    return lab


def ask(lab, expression):
    wait_carrying(lab, "g1")
    with lab.connect(7000, timeout=60) as client:
        return evaluate(client, expression)


def write_file(lab, path, machines=None, has_group=True):
    config = tomllib.loads(lab.understudy("apply", "--show").stdout)
    config["machine"] = [each for each in config["machine"]
                         if machines is None or each["name"] in machines]
    path.write_text("".join(f"{key} = {inline_toml(value)}\n" for key, value in config.items()
                            if has_group or key != "group"))
    return path


def remove_group(lab):
    lab.understudy("apply", write_file(lab, lab.folder / "without.toml", has_group=False),
                   "--accept-removals")


def restoring(lab, image, machine):
    return "create", "group1", "--address", lab.address, "--image", image, "--from", machine


def wait_stopped(lab, count):
    wait_for(lambda: lab.understudy("status", check=False).stdout.count("it is stopped") == count,
             "the old replicas to stop")


def is_led_on(lab, machines):
    return all(each["reachable"] and each["replicas"][0]["whereabouts"]["is_led"]
               for each in survey(lab)["machines"] if each["name"] in machines)


def test_a_lost_fleet_that_returns_does_not_undo_a_restore_on_new_machines(start_lab, data,
                                                                           tmp_path):
    lab = start_with_image(start_lab, data, tmp_path / "image", machines=3, spares=3)
    fresh = write_file(lab, lab.folder / "fresh.toml", NEW, has_group=False)
    lab.wipe(*NEW)
    write_file(lab, lab.config, OLD)
    old = shutil.copy(lab.config, lab.folder / "old.toml")
    for _ in range(4):
        lab.understudy("apply")
    lab.crash(*OLD)

    shutil.copy(fresh, lab.config)
    lab.start(*NEW)
    lab.stop("g1")
    lab.start("g1")
    lab.understudy(*restoring(lab, tmp_path / "image", "spare1"))
    lab.start(*OLD)
    wait_for(lambda: "no gateway reaches" in lab.run(UNDERSTUDY, "status", "--config", old,
                                                     check=False).stdout, "the old fleet to run")
    refused = lab.run(UNDERSTUDY, "apply", old, on="router", check=False)
    assert "has taken the place of these machines" in refused.stderr
    assert ask(lab, "open('report').read()") == "saved"


@pytest.mark.parametrize("loss", ["crash", "wipe"])
def test_a_gateway_does_not_go_to_a_given_up_group_that_is_first_back(start_lab, data, tmp_path,
                                                                      loss):
    lab = start_with_image(start_lab, data, tmp_path / "image", machines=3, spares=4)
    others = [*NEW, "spare4"]
    lab.crash(*OLD, "g1")
    remove_group(lab)
    words = restoring(lab, tmp_path / "image", "spare1")
    assert "gateway g1 must hear" in lab.understudy(*words, check=False).stderr
    lab.start("g1")
    lab.understudy(*words)

    lab.crash(*others)
    getattr(lab, loss)("g1")
    lab.start(*OLD)
    wait_for(lambda: is_led_on(lab, OLD), "the old group to have a leader")
    lab.start("g1")
    with pytest.raises(OSError), lab.connect(7000, timeout=4):
        pass
    assert lab.understudy("exec", "--timeout", 2, "--", "true", check=False).returncode == 125
    lab.start(*others)
    wait_whole(lab, without=OLD)
    assert ask(lab, "open('report').read()") == "saved"


def test_a_gateway_with_an_old_disk_does_not_go_to_a_given_up_group(start_lab, data, tmp_path):
    lab = start_with_image(start_lab, data, tmp_path / "image", machines=3, spares=4)
    others = [*NEW, "spare4"]
    stored = lab.machine("g1").state_folder / "applied"
    old = stored.read_bytes()
    lab.crash(*OLD)
    remove_group(lab)
    lab.understudy(*restoring(lab, tmp_path / "image", "spare1"))
    lab.crash(*others, "g1")
    stored.write_bytes(old)
    lab.start(*OLD)
    wait_for(lambda: is_led_on(lab, OLD), "the old group to have a leader")
    lab.start("g1")
    with pytest.raises(OSError), lab.connect(7000, timeout=4):
        pass
    lab.start(*others)
    wait_whole(lab, without=OLD)
    assert ask(lab, "open('report').read()") == "saved"


def test_a_gateway_that_waits_for_dead_machines_goes_on_once_they_are_taken_out(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3, spares=3)
    assert ask(lab, "(kept := 1)") == "1"
    lab.crash(*NEW, "g1")
    lab.start("g1")
    wait_for(lambda: "`apply` a file without them" in lab.logs(), "the gateway to say why")
    lab.understudy("apply", write_file(lab, lab.folder / "living.toml", OLD))
    assert ask(lab, "kept + 1") == "2"


@still_open("old-gateway-leads-to-a-given-up-group")
def test_a_gateway_that_knows_only_lost_machines_does_not_go_to_them(start_lab, data, tmp_path):
    lab = start_with_image(start_lab, data, tmp_path / "image", machines=3, spares=3)
    fresh = write_file(lab, lab.folder / "fresh.toml", NEW, has_group=False)
    lab.wipe(*NEW)
    write_file(lab, lab.config, OLD)
    lab.understudy("apply")
    old = {file: file.read_bytes()
           for file in (lab.config, lab.machine("g1").state_folder / "applied")}
    lab.crash(*OLD, "g1")
    shutil.copy(fresh, lab.config)
    lab.start(*NEW, "g1")
    lab.understudy(*restoring(lab, tmp_path / "image", "spare1"))
    lab.crash(*NEW, "g1")
    for file, content in old.items():
        file.write_bytes(content)
    lab.start(*OLD)
    wait_for(lambda: is_led_on(lab, OLD), "the old group to have a leader")
    lab.start("g1")
    with suppress(LabError):
        expect(ask(lab, "open('report').read()") == "saved", "the old group serves")


def test_init_does_not_replace_a_group_whose_disks_are_in_other_machines(start_lab, data, tmp_path):
    lab = start_with_image(start_lab, data, tmp_path / "image", machines=3)
    folders = [lab.machine(name).state_folder for name in OLD]

    def shift_disks(by):
        lab.crash(*OLD)
        disks = [folder.rename(tmp_path / f"disk-{folder.name}") for folder in folders]
        for disk, folder in zip(disks[by:] + disks[:by], folders):
            disk.rename(folder)
        lab.start(*OLD)
        wait_for(lambda: all(each["reachable"] for each in survey(lab)["machines"]), "the machines")

    shift_disks(1)
    for words in [], ["--image", tmp_path / "image", "--from", "m1", "--accept-silent-machines"]:
        assert "Put those disks back" in lab.understudy("init", *words, check=False).stderr
    shift_disks(2)
    wait_whole(lab)
    assert ask(lab, "open('report').read()") == "ruined"


@pytest.mark.parametrize("slot, has_moved", [(0, False), (1, True)])
def test_a_fleet_goes_back_from_its_far_copy(start_lab, data, slot, has_moved):
    near = start_fleet(start_lab, EVALUATOR, "never", machines=4, zones=0, data=[data])
    far = start_lab(EVALUATOR, data=[data])
    machines = [*OLD, "m4"]
    if has_moved:
        (free,) = set(machines) - set(placement(near).values())
        near.understudy("move", "group1-a", "--to", free, timeout=120)
        wait_for(lambda: sum(len(folders_on(near, each)) for each in machines) == 3,
                 "the old folder to go", 60)
    others = [near.machine(machine).state_folder / name
              for name, machine in sorted(placement(near).items())]
    home = others.pop(slot)
    near.crash(*machines, "g1")
    run(far, f"echo far site >{data}/news")
    mirror(far, home, "--adopt", timeout=300)
    assert "understudy init" in near.understudy("promote", "--state", home,
                                                "--accept-data-loss").stdout
    shutil.rmtree(others[0])
    near.start(*machines, "g1")
    wait_for(lambda: "waits for `understudy init`" in near.understudy("status", check=False).stdout,
             "the machine to find the folder", 60)
    assert f"its files, in {others[1]} " in near.understudy("init", check=False).stderr
    near.crash(*machines)
    shutil.rmtree(others[1])
    near.start(*machines)
    wait_for(lambda: all(each["reachable"] for each in survey(near)["machines"]), "the machines")
    assert "ready at" in near.understudy("init", timeout=120).stdout
    assert ask(near, "open('news').read()") == "far site"
    wait_whole(near)
    assert "already formed" in near.understudy("init", check=False).stderr


def test_create_looks_first_heeds_its_source_and_takes_a_failure_back(start_lab, data, tmp_path):
    lab = start_with_image(start_lab, data, tmp_path / "image", machines=4, zones=0)
    where = placement(lab)
    (free,) = {*OLD, "m4"} - set(where.values())
    remove_group(lab)
    wait_stopped(lab, 3)
    before = lab.understudy("apply", "--show").stdout
    words = restoring(lab, tmp_path / "image", free)
    assert "still has its files" in lab.understudy(*words, check=False).stderr
    assert lab.understudy("apply", "--show").stdout == before

    for name, machine in where.items():
        shutil.rmtree(lab.machine(machine).state_folder / name)
        (lab.machine(machine).state_folder / name).mkdir()
    failed = lab.understudy(*restoring(lab, tmp_path / "typo", free), check=False)
    assert "is not an image" in failed.stderr
    assert lab.understudy("apply", "--show").stdout == before
    assert f"from the image on {free}" in lab.understudy(*words).stdout
    assert ask(lab, "open('report').read()") == "saved"


def test_new_replicas_do_not_join_an_old_one_that_calls_during_the_import(start_lab, data,
                                                                          tmp_path):
    (data / "bulk").write_bytes(os.urandom(30 << 20))
    lab = start_with_image(start_lab, data, tmp_path / "image", machines=4)
    (away,) = {"m1", "m4"} & set(placement(lab).values())
    (free,) = {"m1", "m4"} - {away}
    # Its replica runs on, and is never told.
    lab.stop(away)
    lab.cut(away)
    remove_group(lab)
    wait_stopped(lab, 2)
    for machine in "m2", "m3":
        shutil.rmtree(lab.machine(machine).state_folder / folders_on(lab, machine)[0])
    restore = lab.spawn(UNDERSTUDY, *restoring(lab, tmp_path / "image", free), "--timeout", 60,
                        "--config", lab.config, on="router", stdout=subprocess.PIPE, text=True)
    assert any("importing" in line for line in restore.stdout)
    importer = int((lab.machine(free).state_folder / ".machine/group1-a.pid").read_text())
    lab.heal()
    for _ in range(12):
        os.kill(importer, signal.SIGSTOP)
        time.sleep(0.3)
        os.kill(importer, signal.SIGCONT)
        time.sleep(0.002)
    restore.communicate(timeout=120)
    assert restore.returncode == 0
    assert ask(lab, "open('report').read()") == "saved"


def test_a_machine_keeps_the_folder_of_a_replica_that_trust_left_out(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3, spares=3)
    names = {machine: name for name, machine in placement(lab).items()}
    lab.crash("m2", "m3", "g1")
    lab.start("g1")
    for machine in "m2", "m3":
        spare = machine.replace("m", "spare")
        moving = lab.spawn(UNDERSTUDY, "move", names[machine], "--to", spare, "--dead", "--config",
                           lab.config, on="router", stdout=subprocess.PIPE, text=True)
        assert any("is now at" in line for line in moving.stdout)
        moving.kill()
    lab.understudy("trust", "--accept-data-loss", timeout=120)
    wait_whole(lab, without=["m2", "m3"])
    lab.start("m2")
    wait_for(lambda: "a `trust` that left it out" in lab.understudy("status", check=False).stdout,
             "m2 to stop its replica", 60)
    assert folders_on(lab, "m2") == [names["m2"]]


@pytest.mark.parametrize("seed", range(12))
def test_old_machines_may_return_at_any_step_of_a_restore(start_lab, data, tmp_path, seed):
    chance = random.Random(seed)
    lab = start_with_image(start_lab, data, tmp_path / "image", machines=3, spares=6)
    kept = {machine: folders_on(lab, machine) for machine in OLD}
    lab.crash(*OLD)
    remove_group(lab)
    words = restoring(lab, tmp_path / "image", "spare1")
    restore = lab.spawn(UNDERSTUDY, *words, "--config", lab.config, on="router",
                        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    wait_for(lambda: "group1" in lab.understudy("apply", "--show").stdout, "the restore to begin")
    for machine in chance.sample(OLD, 3):
        time.sleep(chance.uniform(0, 3))
        if chance.random() < 0.3:
            restore.kill()
        lab.start(machine)
    print(restore.communicate(timeout=120)[0])
    if restore.returncode != 0:
        wait_stopped(lab, 3)
        again = lab.understudy(*words, check=False)
        assert again.returncode == 0 or "already formed" in again.stderr, again.stderr
    wait_whole(lab, without=OLD)
    wait_stopped(lab, 3)
    assert ask(lab, "open('report').read()") == "saved"
    assert {machine: folders_on(lab, machine) for machine in OLD} == kept
