"""Every commit opens the state folders of 0.5.0 and later as they are, and runs their runtimes."""

import json
import os
import random
from pathlib import Path

import pytest
from evaluator import EVALUATOR
from harness.lab import UNDERSTUDY
from upgrading import FORMATS, RELEASES, REPLICAS, CallClient, Fixture, state

PINNED = sorted({listing.stem for listing in FORMATS.glob("layouts/*.txt")} - set(RELEASES))
WITH_SITES = [each for each in PINNED if (FORMATS / f"state-{each}-fleet.tar.xz").exists()]
SITE = Path("/mnt")

needs_root = pytest.mark.skipif(os.getuid() != 0, reason="the saved files have other owners")


@pytest.mark.parametrize("ending", ["power-loss", "clean-stop"])
@pytest.mark.parametrize("release", PINNED)
def test_a_released_runtime_carries_on_and_then_moves(start_lab, tmp_path, release, ending):
    fixture = Fixture(start_lab, tmp_path, ending, release)
    lab = fixture.lab
    lab.run(UNDERSTUDY, "export", "--image", "--state", state(lab, "a"), tmp_path / "image")
    assert b"private to after the checkpoint" in (tmp_path / "image/volume/files").read_bytes()
    lab.start(*REPLICAS, "g1")
    lab.wait_ready()
    assert "has moved from runtime" in lab.understudy("restart").stdout
    fixture.check()


def start_site(start_lab, release, name, **options):
    """A lab whose machines have the folders that make_sites.py saved, and see its /mnt."""
    lab = start_lab(EVALUATOR, **options)
    names = [node.name for node in lab.nodes()]
    lab.wipe(*names)
    lab.run("mount", "-t", "tmpfs", "site", SITE, on="router")
    lab.run("tar", "-xf", FORMATS / f"state-{release}-{name}.tar.xz", "-C", SITE, on="router")
    lab.run("cp", lab.folder / "cluster.key", SITE, on="router")
    lab.run("cp", "-a", f"{SITE}/folders/.", SITE / "understudy.toml", lab.folder, on="router")
    lab.start(*names)
    lab.wait_ready(180)
    return lab, json.loads(lab.run("cat", SITE / "acknowledged.json", on="router").stdout)


def check_through_a_restart(lab, trees):
    for group, tree in enumerate(trees):
        assert CallClient(lab, group).survey() == tree
        assert "has moved from runtime" in lab.understudy(
            "restart", "--group", f"group{group + 1}", timeout=180).stdout
        found = CallClient(lab, group).survey()
        assert {**found, "saved": None, ".": None} == {**tree, "saved": None, ".": None}


@needs_root
@pytest.mark.parametrize("release", WITH_SITES)
def test_a_released_fleet_namespace_and_far_copy_carry_on(start_lab, tmp_path, release):
    lab, trees = start_site(start_lab, release, "fleet", machines=3, groups=2)
    check_through_a_restart(lab, trees)

    far = ["--group", "group1", "--state", SITE / "far"]

    def check_round(last, *words):
        export = [UNDERSTUDY, "export", "--state", SITE / "far", *words]
        lab.run(*export, "--image", tmp_path / f"{last} image", on="router")
        stored = (tmp_path / f"{last} image/volume/files").read_bytes()
        assert random.Random(last).randbytes(70_000)[:4096] in stored
        lab.run(*export, "--path", "/mnt/share/imported", tmp_path / last, on="router")
        assert (tmp_path / last / "mnt/share/imported").read_text().endswith(last)

    rounds = json.loads(lab.understudy("mirror", *far, "--list", "--json").stdout)["rounds"]
    for kept, last in zip(rounds, ["first round", "second round"], strict=True):
        check_round(last, "--round", kept["round"])
    lab.understudy("mirror", *far, "--once", timeout=180)
    check_round("last")

    described = ["--file", SITE / "namespace.toml"]
    lab.understudy("namespace move", *described, "sales", "--to", "group2", timeout=300)
    assert CallClient(lab, 1).read("files/sales/report") == b"of the first group"


@needs_root
@pytest.mark.parametrize("release", WITH_SITES)
def test_released_logs_on_devices_of_their_own_carry_on(start_lab, release):
    lab, trees = start_site(start_lab, release, "moved-log")
    assert (state(lab, "a") / "log").readlink() == SITE / "device-a/log"
    check_through_a_restart(lab, trees)
