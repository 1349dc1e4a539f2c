"""State folders of the old releases open whole, whatever happens to the upgrade on its way."""

import itertools
import os
import random
import re
import shutil
import subprocess
import tempfile
import time

import pytest
from evaluator import EVALUATOR
from harness.lab import BUILD, UNDERSTUDY, wait_for
from operating import editing
from upgrading import (RELEASES, REPLICAS, CallClient, Fixture, Interrupter, contents, each_release,
                       end_old_group, finish, kill_held, old_programs, replace_state, run_old,
                       serve, since_0_3, spawn_upgrade, state, upgrade)


@pytest.fixture
def release():
    return "0.2.0"


@pytest.fixture
def fixture(request, start_lab, tmp_path, release):
    return Fixture(start_lab, tmp_path, getattr(request, "param", "power-loss"), release)


def has_copied(lab, name):
    return "copying a checkpoint" in lab.machine(name).log.read_text().rpartition("listens on")[2]


@each_release
@pytest.mark.parametrize("fixture", ["power-loss", "clean-stop"], indirect=True)
def test_every_replica_serves_all_that_was_acknowledged(fixture, release):
    lab = fixture.lab
    stores = [state(lab, name) / "volume/files" for name in REPLICAS]
    inodes = [store.stat().st_ino for store in stores]
    for said in upgrade(lab):
        assert "warning" not in said.lower()
        assert release != "0.2.0" or "the server exited with status 0" in said
    assert [store.stat().st_ino for store in stores] == inodes
    assert not any((state(lab, name) / "upgrade").exists() for name in REPLICAS)
    assert all("already upgraded" in said for said in upgrade(lab))
    serve(lab)
    for name in REPLICAS:
        lab.understudy("switchover", "--to", name)
        fixture.check()
        assert not has_copied(lab, name)
    lab.crash()
    fixture.check()


@pytest.mark.skipif(os.geteuid() != 0, reason="changes user")
def test_root_leaves_a_folder_to_its_owner(fixture):
    """The key is root's alone, so the old replica needs the packaged service's capability."""
    lab = fixture.lab
    with tempfile.TemporaryDirectory() as place:
        os.chmod(place, 0o755)
        programs = shutil.copytree(old_programs(), f"{place}/old")
        for name in REPLICAS:
            state(lab, name).symlink_to(shutil.move(state(lab, name), place))
            subprocess.run(["chown", "-R", "nobody:nogroup", f"{place}/{name}"], check=True)
        upgrade(lab, programs=programs)
        for name in REPLICAS:
            owners = {(path.owner(), path.group()) for path in contents(state(lab, name))}
            assert owners == {("nobody", "nogroup")}
        serve(lab)
        fixture.check()
        lab.stop(*REPLICAS)


@each_release
def test_mistakes_are_refused_and_change_nothing(fixture, tmp_path, release):
    lab, folder = fixture.lab, state(fixture.lab, "a")
    before = contents(folder)
    for command in (["replica", "--config", lab.config, "--name", "a"],
                    ["export", "--config", lab.config, tmp_path / "out"]):
        refused = lab.run(UNDERSTUDY, *command, "--state", folder, on="a", check=False)
        assert refused.returncode == 1 and "run `understudy upgrade" in refused.stderr
    others = [BUILD, *(old_programs(other) for other in RELEASES if other != release)]
    for programs, complaint in ((tmp_path, "are not in"),
                                *((other, f"of release {release[:3]}") for other in others)):
        assert complaint in upgrade(lab, names="a", code=1, programs=programs)[0]
    assert contents(folder) == before

    run_old(lab, "c", "g1")
    wait_for(lambda: "listens on" in lab.machine("c").log.read_text().rpartition("lab: c")[2], "c")
    lab.config.write_text(lab.new_config)
    said = upgrade(lab, timeout=3, code=1)
    assert "c does not take part" in said[0] and "is running in" in said[2]
    lab.stop("c", "g1")
    upgrade(lab)
    serve(lab)
    fixture.check()


@each_release
def test_any_machines_may_be_interrupted_again_and_again(fixture, release):
    """Under 0.2.0, a run that is killed just as it signals leaves the next one to ask."""
    lab, chance = fixture.lab, random.Random(1)
    with editing(lab) as config:
        config["group"][0]["stop_timeout"] = "20s"
    running = {name: spawn_upgrade(lab, name) for name in REPLICAS}
    for step in range(1, 11):
        time.sleep(step * 0.35)
        for name in chance.sample(REPLICAS, chance.randint(1, 3)):
            running[name].kill()
            running[name].wait()
            running[name] = spawn_upgrade(lab, name)
        if all(each.poll() is not None for each in running.values()):
            break
    said = [each.communicate(timeout=120)[0] for each in running.values()]
    if any(each.returncode for each in running.values()):
        assert release == "0.2.0" and all("--signal-again" in each for each in said), said
        upgrade(lab, "--signal-again")
    serve(lab)
    fixture.check()


@each_release
def test_the_switch_may_be_interrupted_at_each_step(fixture, tmp_path):
    """The other two are upgraded, and run as replicas."""
    lab, interrupter = fixture.lab, Interrupter(tmp_path)
    interrupter.prepare_all(lab)
    shutil.copytree(state(lab, "a"), tmp_path / "prepared")
    upgrade(lab)
    uninterrupted = contents(state(lab, "a") / "volume")
    serve(lab)
    for step in itertools.count(1):
        lab.stop("a")
        replace_state(lab, "a", tmp_path / "prepared")
        first = spawn_upgrade(lab, "a", environment=interrupter.at(step, lab, "a"))
        if first.wait(60) != 0:
            finish([first], -9)
            upgrade(lab, names="a")
        assert contents(state(lab, "a") / "volume") == uninterrupted
        lab.start("a")
        lab.wait_ready()
        assert not has_copied(lab, "a")
        if first.returncode == 0:
            break
    print(step, "steps")
    assert step > 10
    lab.understudy("switchover", "--to", "a")
    fixture.check()


@each_release
def test_a_replica_that_was_left_behind_finishes_when_all_repeat(fixture, tmp_path, release):
    lab = fixture.lab
    slow = spawn_upgrade(lab, "c", environment=Interrupter(tmp_path).holding(lab, "c"))
    others = [spawn_upgrade(lab, name) for name in "ab"]
    assert all("c has not said that it is upgraded" in said for said in finish(others))
    kill_held([slow])
    old = lab.run(old_programs(release) / "understudy", "export", "--state", state(lab, "a"),
                  "--path", "/", tmp_path / "out", check=False)
    assert "has format version 3" in old.stderr
    assert (state(lab, "a") / "version").read_text() == "runtime 5\n"
    upgrade(lab)
    serve(lab)
    fixture.check()


@each_release
def test_the_old_release_can_be_gone_back_to_until_the_switch(fixture, tmp_path):
    lab = fixture.lab
    Interrupter(tmp_path).prepare_all(lab)
    run_old(lab, *REPLICAS, "g1")
    lab.wait_ready()
    fixture.check()
    client = CallClient(lab)
    client.write("last/later", b"written after going back")
    client.call("remember", b"later\n")
    fixture.acknowledged["tree"] = client.survey()
    fixture.acknowledged["notes"] += "later\n"
    end_old_group(lab)
    upgrade(lab)
    serve(lab)
    fixture.check()


@since_0_3
def test_going_back_after_one_folder_has_changed_keeps_later_writes(fixture, tmp_path, release):
    lab, interrupter = fixture.lab, Interrupter(tmp_path)
    slow = [spawn_upgrade(lab, name, environment=interrupter.holding(lab, name)) for name in "bc"]
    upgrade(lab, names="a")
    kill_held(slow)
    run_old(lab, "b", "c", "g1")
    wait_for(lambda: lab.run(old_programs(release) / "understudy", "trust", "--config", lab.config,
                             "--accept-data-loss", on="router", check=False).returncode == 0
             or lab.group()["primary"], "the old release to serve")
    CallClient(lab).write("last/later", b"written after going back")
    end_old_group(lab)
    lab.start("a")
    for said in upgrade(lab, names="bc", code=1):
        assert "stop the replica of a, put an empty folder in the place of its state" in said
    lab.stop("a")
    state(lab, "a").rename(tmp_path / "aside")
    state(lab, "a").mkdir()
    upgrade(lab)
    serve(lab)
    assert CallClient(lab).read("last/later") == b"written after going back"


@pytest.mark.parametrize("release, stamps", [
    ("0.3.0", [["version"]] * 3), ("0.4.0", [["version"], ["formats"], ["version", "formats"]])])
def test_a_damaged_stamp_does_not_pass_for_this_releases(fixture, stamps):
    lab = fixture.lab
    for name, damaged in zip(REPLICAS, stamps):
        for stamp in damaged:
            (state(lab, name) / stamp).write_bytes(bytes(10))
        refused = lab.run(UNDERSTUDY, "replica", "--config", lab.config, "--name", name, "--state",
                          state(lab, name), on=name, check=False)
        assert "run `understudy upgrade" in refused.stderr
    upgrade(lab)
    for stamp in ("version", "formats"):
        (state(lab, "a") / stamp).write_bytes(bytes(10))
    serve(lab)
    fixture.check()


def test_a_folder_of_a_later_release_is_refused_and_left_alone(start_lab):
    lab = start_lab(EVALUATOR)
    lab.stop("a")
    folder = state(lab, "a")
    (folder / "formats").write_text(re.sub(r"log \d+", "log 99", (folder / "formats").read_text()))
    before = contents(folder)
    refused = lab.run(UNDERSTUDY, "replica", "--config", lab.config, "--name", "a", "--state",
                      folder, on="a", check=False)
    for said in (refused.stderr, *upgrade(lab, names="a", code=1)):
        assert "log 99" in said and "run the one that wrote it" in said and "empty" not in said
    assert contents(folder) == before


def test_a_folder_whose_files_differ_takes_those_of_the_other_two(fixture, tmp_path):
    """Each run saves the server's notes at another time."""
    lab, interrupter = fixture.lab, Interrupter(tmp_path)
    interrupter.prepare_all(lab)
    shutil.copytree(state(lab, "a"), tmp_path / "other")
    fixture.restore()
    interrupter.prepare_all(lab)
    replace_state(lab, "a", tmp_path / "other")
    assert ["files here differ" in said for said in upgrade(lab)] == [True, False, False]
    serve(lab)
    assert has_copied(lab, "a")
    lab.understudy("switchover", "--to", "a")
    fixture.check()


def test_a_damaged_checkpoint_is_rebuilt(fixture):
    lab = fixture.lab
    (state(lab, "b") / "volume/manifest").write_bytes(b"rot")
    (state(lab, "c") / "volume/attachments").write_bytes(bytes(100_000))
    upgrade(lab)
    serve(lab)
    fixture.check()


@each_release
def test_an_empty_folder_is_filled(fixture):
    """Of the two that are left, one is far behind."""
    lab = fixture.lab
    shutil.rmtree(state(lab, "c"))
    assert "cannot find the state folder" in upgrade(lab, names="c", code=1)[0]
    state(lab, "c").mkdir()
    upgrade(lab)
    serve(lab)
    lab.understudy("switchover", "--to", "c")
    fixture.check()


@pytest.mark.parametrize("release", ["0.4.0"])
def test_a_folder_that_is_emptied_after_the_upgrade_stays_so(fixture):
    lab = fixture.lab
    upgrade(lab)
    shutil.rmtree(state(lab, "a"))
    state(lab, "a").mkdir()
    again = spawn_upgrade(lab, "a")
    wait_for(lambda: upgrade(lab, names="bc") and again.poll() is not None, "a to hear", 120)
    assert "start the replicas. This folder is still empty" in finish([again], 1)[0]
    serve(lab)
    fixture.check()


@each_release
def test_one_folder_alone_takes_trust(fixture):
    lab = fixture.lab
    for name in "ac":
        shutil.rmtree(state(lab, name))
        state(lab, name).mkdir()
    assert all("add --trust" in said for said in upgrade(lab, code=1))
    upgrade(lab, "--trust")
    serve(lab)
    fixture.check()


@pytest.mark.skipif(os.geteuid() != 0, reason="runs dpkg")
@each_release
def test_the_package_keeps_the_old_programs(fixture, tmp_path, release):
    def run(*command):
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    old, root = tmp_path / "old", tmp_path / "root"
    shutil.copytree(old_programs(release), old / "usr/lib/understudy")
    (old / "DEBIAN").mkdir()
    (old / "DEBIAN/control").write_text(
        f"Package: understudy\nVersion: {release}\nMaintainer: test\n"
        "Architecture: amd64\nDescription: the old programs\n")
    run("dpkg-deb", "-Znone", "--build", old, tmp_path / "old.deb")
    run("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path / "new")
    [new] = tmp_path.glob("new/*.deb")
    (root / "var/lib/dpkg").mkdir(parents=True)
    dpkg = ["dpkg", f"--root={root}", f"--log={tmp_path}/dpkg.log", "--force-script-chrootless"]
    run(*dpkg, "--install", tmp_path / "old.deb")
    # Unpacking runs no script that would touch this host. A second time must not lose them.
    run(*dpkg, "--unpack", new)
    run(*dpkg, "--unpack", new)
    upgrade(fixture.lab, installed=root / "usr/bin/understudy")
    serve(fixture.lab)
    fixture.check()
