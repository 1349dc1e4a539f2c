"""What release 0.4.0 leaves behind besides a plain state folder: its own upgrades, and images."""

import shutil

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY
from upgrading import (REPLICAS, Fixture, Interrupter, contents, end_old_group, finish,
                       kill_held, old_programs, replace_state, run_old, serve, spawn_upgrade,
                       start_old_group, state, upgrade)


def upgrade_to_04(lab, name, release, **settings):
    return spawn_upgrade(lab, name, "--old-programs", old_programs(release),
                         installed=old_programs("0.4.0") / "understudy", **settings)


def interrupt_upgrade_to_04(lab, tmp_path, release, names=REPLICAS):
    """Holds those folders one step short of the point of no return, until kill_held()."""
    interrupter = Interrupter(tmp_path)
    return [upgrade_to_04(lab, name, release, environment=interrupter.holding(lab, name))
            for name in names]


@pytest.mark.parametrize("release, has_served", [("0.2.0", True), ("0.3.0", False)])
def test_a_folder_that_04_has_upgraded_is_upgraded_again(start_lab, tmp_path, release, has_served):
    fixture = Fixture(start_lab, tmp_path, "power-loss", release)
    lab = fixture.lab
    finish([upgrade_to_04(lab, name, release) for name in REPLICAS])
    lab.release = "0.4.0"
    if has_served:
        run_old(lab, *REPLICAS, "g1")
        lab.wait_ready()
        fixture.check()
        end_old_group(lab)
    upgrade(lab)
    serve(lab)
    fixture.check()


def test_an_upgrade_to_04_that_changed_no_folder_is_no_obstacle(start_lab, tmp_path):
    fixture = Fixture(start_lab, tmp_path, "power-loss", "0.3.0")
    kill_held(interrupt_upgrade_to_04(fixture.lab, tmp_path, "0.3.0"))
    upgrade(fixture.lab)
    serve(fixture.lab)
    fixture.check()


def test_an_upgrade_to_04_that_stopped_halfway_is_named(start_lab, tmp_path):
    """The folder of a has changed over, and those of b and c have not."""
    fixture = Fixture(start_lab, tmp_path, "power-loss", "0.3.0")
    lab, folder, programs = fixture.lab, state(fixture.lab, "a"), old_programs("0.4.0")
    slow = interrupt_upgrade_to_04(lab, tmp_path, "0.3.0", names="bc")
    finish([upgrade_to_04(lab, "a", "0.3.0")])
    kill_held(slow)

    shutil.copytree(folder, tmp_path / "changed over")
    (folder / "formats").unlink()
    before = contents(folder)
    assert "to release 0.4 was cut short" in upgrade(lab, names="a", code=1, programs=programs)[0]
    assert contents(folder) == before
    replace_state(lab, "a", tmp_path / "changed over")

    running = [spawn_upgrade(lab, "a", programs=programs), *(spawn_upgrade(lab, n) for n in "bc")]
    for said in finish(running, 1):
        assert "Move the folder of a aside" in said and "programs of 0.3.0" in said
    folder.rename(tmp_path / "aside")
    folder.mkdir()
    upgrade(lab)
    serve(lab)
    fixture.check()


def test_another_groups_folder_is_not_upgraded(start_lab, tmp_path):
    lab = Fixture(start_lab, tmp_path, "clean-stop", "0.4.0").lab
    (state(lab, "a") / "group").write_text("other\nother\n")
    assert 'holds the state of group "other"' in upgrade(lab, names="a", code=1)[0]


def test_an_image_of_04_starts_a_group(start_lab, data, tmp_path):
    lab = start_old_group(start_lab, EVALUATOR, "0.4.0", data=[data])
    with lab.connect(7000) as client:
        evaluate(client, "[open(name, 'w').write(name) for name in ('kept', '/tmp/scratch')]")
    lab.run(old_programs("0.4.0") / "understudy", "export", "--config", lab.config, "--image",
            tmp_path / "image", on="router")
    lab.wipe(*REPLICAS, "g1")
    lab.start(*REPLICAS, "g1")
    lab.run(UNDERSTUDY, "init", "--config", lab.config, "--image", tmp_path / "image", on="router")
    with lab.connect(7000) as client:
        assert evaluate(client, "open('kept').read(), open('/tmp/scratch').read()") == (
            "('kept', '/tmp/scratch')")
