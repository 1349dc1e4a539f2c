"""What a restore, a promotion and a restart must keep, and what they must not."""

import shutil

import pytest
from desks import boot_desks
from evaluator import EVALUATOR
from harness.lab import wait_for
from share_recipes import start_ganesha
from test_far_copy import empty_site, mirror, run, start_site
from test_known_issues import expect
from test_recovery_last_copy import spoil


@pytest.mark.parametrize("script", [
    "head -c 20M /dev/urandom >file; for n in 1 2 3 4; do cp --reflink file copy$n; done",
    "head -c 30M /dev/urandom >file; ! head -c 99M /dev/urandom >file; "
    "rm file; head -c 40M /dev/urandom >other",
], ids=["copies", "rescued"])
def test_an_image_fits_the_group_that_it_came_from(start_lab, data, tmp_path, script):
    lab = start_lab(EVALUATOR, data=[data], set=['volume_limit = "64MiB"'])
    run(lab, f"cd {data}; {script}")
    lab.understudy("export", tmp_path / "image", "--image")
    empty_site(lab)
    lab.start(*"abc")
    done = lab.understudy("init", "--image", tmp_path / "image", check=False)
    expect("there is room for" not in done.stderr, done.stderr)
    run(lab, f"head -c 5M /dev/urandom >{data}/new")


def restore_image(lab, saved):
    lab.start(*"abc")
    lab.understudy("init", "--image", saved)


def promote(lab, saved):
    home = lab.machine("a").state_folder
    shutil.rmtree(home, ignore_errors=True)
    lab.understudy("promote", "--state", saved, "--into", home)
    start_site(lab)


@pytest.mark.parametrize("save, go_back", [
    (lambda lab, saved: mirror(lab, saved, "--once"), promote),
    (lambda lab, saved: lab.understudy("export", saved, "--image"), restore_image),
], ids=["promotion", "image"])
def test_an_nfs_client_learns_that_its_write_was_lost(scratch_host, tmp_path, save, go_back):
    lab = start_ganesha(scratch_host,
                        lambda text: text + "NFSV4 { Lease_Lifetime = 20; Grace_Period = 20; }\n")
    [desk] = boot_desks(lab, 1)
    append = "head -c 64K /dev/zero | tr '\\0' {} >&9 && sync /dev/fd/9".format
    desk.run("mount -t nfs server:/share /mnt -o vers=4.2 && exec 9>/mnt/ledger && flock 9")
    desk.run(append("A"))
    save(lab, tmp_path / "saved")
    desk.run(append("B"))
    empty_site(lab)
    go_back(lab, tmp_path / "saved")
    status, _ = desk.attempt(append("C"))
    assert status != 0, run(lab, "tr '\\0' 0 </srv/share/ledger | tr -s 0ABC")
    if go_back is restore_image:
        assert desk.run("tr -s A </mnt/ledger").strip() == "A"


def test_a_restarted_replica_still_tells_of_a_bad_block(start_lab, data):
    (data / "contract").write_text("the only such text")
    lab = start_lab(EVALUATOR, data=[data])
    lab.crash(*"abc")
    for name in "abc":
        volume = lab.machine(name).state_folder / "volume"
        spoil(volume / "files", b"the only such text")
        (volume / "scrub").unlink(missing_ok=True)  # So that a pass is due.
    start_site(lab)

    def scrub():
        return lab.group()["replicas"][0].get("scrub", {})

    wait_for(lambda: scrub().get("passes") and scrub().get("damaged_blocks"), "a pass", 120)
    lab.stop("a")
    lab.start("a")
    lab.wait_ready()
    wait_for(lambda: scrub().get("damaged_blocks"), "the report", 60)
    assert scrub()["passes"] == 0
