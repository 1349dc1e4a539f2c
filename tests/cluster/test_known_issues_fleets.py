"""Open bugs of fleets. test_known_issues.py has the rules."""

import os
import shutil
import signal
import subprocess

import pytest
from evaluator import EVALUATOR
from fleets import placement, start_fleet, survey
from harness.lab import UNDERSTUDY, wait_for
from operating import fetch
from test_far_copy import mirror, run
from test_known_issues import expect, still_open
from upgrading import old_programs

MACHINES = ["m1", "m2", "m3"]


@still_open("init-forms-an-empty-group-beside-moved-disks")
def test_init_does_not_replace_a_group_whose_disks_are_in_other_machines(start_lab, tmp_path):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3)
    folders = [lab.machine(name).state_folder for name in MACHINES]
    lab.crash(*MACHINES)
    disks = [folder.rename(tmp_path / f"disk-{folder.name}") for folder in folders]
    for disk, folder in zip(disks[1:] + disks[:1], folders):
        disk.rename(folder)
    lab.start(*MACHINES)
    wait_for(lambda: all(each["reachable"] for each in survey(lab)["machines"]), "the machines")
    done = lab.understudy("init", check=False, timeout=300)
    expect("formed with" not in done.stdout, done.stdout)


@still_open("fleet-cannot-go-back-from-its-far-copy")
def test_a_fleet_runs_a_folder_that_was_promoted_in_it(start_lab, data):
    near = start_fleet(start_lab, EVALUATOR, "never", machines=3, data=[data])
    far = start_lab(EVALUATOR, data=[data])
    home, *others = [near.machine(machine).state_folder / name
                     for name, machine in sorted(placement(near).items())]
    near.crash(*MACHINES, "g1")
    run(far, f"echo far site >{data}/news")
    mirror(far, home, "--adopt", timeout=300)
    for folder in others:
        shutil.rmtree(folder)
    near.understudy("promote", "--state", home, "--accept-data-loss")
    near.start(*MACHINES, "g1")

    def refusals():
        return "is of another group" in near.logs()

    wait_for(lambda: refusals() or survey(near)["groups"][0]["primary"], "an outcome", 120)
    expect(not refusals(), near.logs(1))
    assert run(near, f"cat {data}/news") == "far site\n"


@still_open("gateway-waits-for-its-disk")
@pytest.mark.skipif(os.geteuid() != 0, reason="mounts file systems")
def test_a_gateway_answers_while_its_disk_is_stuck(start_lab, tmp_path):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3, set_gateway=["metrics = 9740"])
    state = lab.machine("g1").state_folder
    lab.stop("g1")
    lab.run("sh", "-ec", 'mkfs.ext4 -q "$1" 32M; mount -o loop "$1" "$0"', state, tmp_path / "disk")
    lab.start("g1")
    wait_for(lambda: fetch(lab, "g1", "/health")[0] == 200, "the gateway", 60)
    lab.run("fsfreeze", "--freeze", state)
    try:
        lab.understudy("apply")
        probe = lab.run("curl", "-sfm5", "--noproxy", "*", "127.0.0.1:9740/health", on="g1",
                        check=False)
    finally:
        lab.run("sh", "-c", 'fsfreeze --unfreeze "$0"; umount -l "$0"', state)
    expect(probe.returncode == 0, "/health fails")


@still_open("earlier-release-refuses-the-shown-file")
def test_a_mirror_of_0_7_0_takes_the_file_that_apply_shows(start_lab, tmp_path):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3)
    file = lab.folder / "mirror.toml"
    file.write_text(lab.understudy("apply", "--show").stdout)
    done = lab.run(old_programs("0.7.0") / "understudy", "mirror", "--config", file, "--state",
                   tmp_path / "copy", "--once", on="router", check=False, timeout=300)
    expect("unknown setting" not in done.stderr, done.stderr)
    assert done.returncode == 0


@still_open("placed-replica-needs-its-capability")
@pytest.mark.skipif(os.geteuid() != 0, reason="sets owners")
def test_a_placed_replica_starts_without_the_right_to_read_any_file(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3)
    replica = survey(lab)["groups"][0]["replicas"][0]
    name, machine = replica["name"], replica["machine"]
    states = lab.machine(machine).state_folder
    lab.stop(machine)
    os.kill(replica["pid"], signal.SIGKILL)
    os.chown(states / ".machine/applied", 1, -1)  # The service has another user.
    node = lab.spawn("setpriv", "--bounding-set=-dac_override,-dac_read_search", UNDERSTUDY,
                     "replica", "--config", lab.config, "--name", name, "--state", states / name,
                     on=machine, stderr=subprocess.PIPE, text=True)
    said = node.stderr.readline()
    expect("Permission denied" not in said, said)
