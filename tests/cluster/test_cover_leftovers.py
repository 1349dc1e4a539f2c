"""Files from before `init` do not pass for current ones, in a snapshot or in a second group."""

import os
import subprocess
import time

import pytest
import test_cover_aside
from covering import VIEW
from harness.lab import UNDERSTUDY, wait_for
from operating import editing
from test_cover_aside import ASIDE, describe, fill, form_and_cover, remove, wait_until_aside
from test_known_issues import expect, still_open
from viewing import inside, mount_types, needs_fuse, serve, wait_for_text

pytestmark = needs_fuse

start_host = test_cover_aside.start_host


def flags(data):
    paths = [data, data / ".hidden", data / "inner"]
    return subprocess.check_output(["lsattr", "-d", *paths], text=True)


@pytest.fixture
def pinned(data):
    fill(data)
    if subprocess.run(["chattr", "+i", data / ".hidden", data], check=False).returncode != 0:
        pytest.skip("needs immutable files")
    subprocess.run(["chattr", "+a", data / "inner"], check=True)
    yield data
    subprocess.run(["chattr", "-R", "-f", "-ia", data], check=False)


def test_immutable_files_are_set_aside_and_keep_their_flags(start_host, pinned):
    before = describe(pinned), flags(pinned)
    host = start_host(data=[pinned])
    form_and_cover(host, pinned)
    with pytest.raises(PermissionError):
        (pinned / ASIDE / "files/.hidden").write_text("changed")
    options = ("--config", host.lab.config)
    # Each rename is tried once with the flags on, and once without.
    for step in range(1, 7):
        host.lab.run("strace", "-o", "/dev/null", "-e", f"inject=renameat2:signal=KILL:when={step}",
                     UNDERSTUDY, "cover", "--remove", check=False)
        assert remove(host, *options).returncode == 0
        assert flags(pinned) == before[1]
        assert describe(pinned).keys() == before[0].keys()
        cover = host.start_cover()
        wait_until_aside(pinned)
        cover.terminate()
        cover.wait()


def test_what_cannot_be_set_aside_is_named(start_host, data):
    (data / "sealed").mkdir()
    host = start_host(data=[data])
    host.lab.run("mount", "-t", "tmpfs", "-o", "ro", "disk", data / "sealed")
    host.start_replicas()
    words = f"{data}/sealed is on a read-only mount"
    refused = host.lab.understudy("init", check=False)
    assert refused.returncode == 1 and words in refused.stderr
    formed = host.lab.understudy("init", "--accept-stale-files")
    assert f"must list these folders by name:\n  {data}\n" in formed.stdout
    host.start_cover()
    wait_for(lambda: words in host.lab.logs(), "the warning")
    assert words in host.doctor()


def test_a_second_group_does_not_import_what_the_first_has_changed(start_host, data):
    fill(data)
    host = start_host(data=[data], groups=2)
    lab = host.lab
    host.start_both_groups()
    lab.understudy("init", "--group", "group1")
    lab.understudy("exec", "--group", "group1", "--", "sh", "-c", "echo current > inner/deep")
    cover = host.start_cover("a1")
    host.wait_for_mounts(data, VIEW)
    wait_until_aside(data)
    cover.terminate()
    cover.wait()
    # As the service does once it learns of the second group.
    for child in (data / ASIDE / "files").iterdir():
        os.rename(child, data / child.name)
    subprocess.run(["rm", "-r", data / ASIDE], check=True)
    refused = lab.understudy("init", "--group", "group2", check=False)
    assert refused.returncode == 1 and f"has changed the files of {data}" in refused.stderr
    lab.understudy("init", "--group", "group2", "--accept-stale-files")
    read = lab.understudy("exec", "--group", "group2", "--", "cat", "inner/deep")
    assert read.stdout == "imported"


def put_both_groups_on_one_host(lab):
    with editing(lab) as config:
        first, second = (group["replicas"][0] for group in config["group"])
        address, port = second["address"].split(":")
        first["address"] = f"{address}:{int(port) + 1}"


@pytest.mark.parametrize("is_bound", [False, True])
def test_a_second_group_does_not_import_what_a_stopped_one_has_changed(start_host, data, is_bound):
    fill(data)
    host = start_host(data=[data], groups=2)
    lab = host.lab
    host.start_replicas(["a1", "b1", "c1"])
    lab.understudy("init", "--group", "group1")
    lab.understudy("exec", "--group", "group1", "--", "sh", "-c", "printf current > note")
    host.stop_replicas()
    put_both_groups_on_one_host(lab)
    if is_bound:
        lab.run("mount", "--mkdir", "--bind", data / "inner", data.parent / "www")
        with editing(lab) as config:
            config["group"][1].update(data=[str(data.parent / "www")], directory="/")
    host.start_replicas(["a2", "b2", "c2"])
    formed = lab.understudy("init", "--group", "group2", check=False)
    assert formed.returncode == 1 and 'group "group1" does not answer' in formed.stderr
    lab.understudy("init", "--group", "group2", "--accept-stale-files")


def test_a_read_only_mount_under_a_cover_has_no_stale_files(start_host, data):
    fill(data)
    host = start_host(data=[data])
    lab = host.lab
    lab.run("mount", "--bind", "-o", "ro", data / "inner", data / "inner")
    form_and_cover(host, data, staying=["inner"])
    lab.understudy("exec", "--", "sh", "-c", "printf current > inner/deep")
    assert not (data / "inner/deep").exists(), "a snapshot would have the stale file"


@still_open("backup-of-one-file-system-skips-a-cover")
def test_a_backup_that_keeps_to_one_file_system_has_the_files(start_host, data):
    fill(data)
    host = start_host(data=[data])
    host.start_replicas()
    host.lab.understudy("init")
    serve(host.lab, "open('note', 'w').write('current')")
    host.start_cover("a")
    wait_for_text(inside(host.lab, data / "note"), "current")
    assert "inner/deep" in host.lab.run("find", data, "-xdev").stdout
    expect("inner/deep" in host.lab.run("find", data.parent, "-xdev", "-path", f"{data}/*",
                                        check=False).stdout, "it finds the folder empty")


@pytest.mark.slow
@pytest.mark.parametrize("mount", ["-t tmpfs -o ro disk {0}", "-t tmpfs -o ro disk {0}/inner",
                                   "--bind -o ro {0} {0}"])
def test_init_refuses_a_folder_whose_files_cannot_be_set_aside(start_host, data, mount):
    fill(data)
    host = start_host(data=[data])
    host.lab.run("mount", *mount.format(data).split())
    host.start_replicas()
    refused = host.lab.understudy("init", check=False)
    assert refused.returncode == 1 and "is on a read-only mount" in refused.stderr


def test_bind_mounts_are_neither_split_nor_emptied(start_host, data, tmp_path):
    fill(data)
    outside, jail = tmp_path / "www", data / "jail"
    for folder in outside, jail:
        folder.mkdir()
    (outside / "page").write_text("the host's")
    before = describe(outside)
    host = start_host(data=[data])
    lab = host.lab
    host.start_replicas()
    for source, words in (data / "inner", "two separate copies"), (outside, "never follows"):
        lab.run("umount", jail, check=False)
        lab.run("mount", "--bind", "-o", "noexec", source, jail)
        refused = lab.understudy("init", check=False)
        assert refused.returncode == 1 and words in refused.stderr
    assert f"{jail} is mounted noexec" in lab.understudy("init", "--accept-stale-files").stderr
    host.start_cover()
    wait_until_aside(data, ["jail"])
    wait_for(lambda: f"{jail} is also mounted outside" in lab.logs(), "the warning")
    assert describe(outside) == before


def test_a_host_that_cannot_mount_a_view_shows_no_stale_files(start_host, data):
    fill(data)
    host = start_host(data=[data])
    lab = host.lab
    lab.run("mount", "--bind", "/dev/null", "/dev/fuse")
    host.start_replicas()
    lab.understudy("init")
    cover = host.start_cover()
    wait_for(lambda: "cannot mount on" in lab.logs(), "the failure")
    wait_until_aside(data)
    for job in ["ls", data], ["cat", data / "note"]:
        assert lab.run(*job, check=False).returncode != 0
    lab.understudy("restart")
    lab.understudy("exec", "--", "cat", data / "note")
    lab.run("umount", "--lazy", "/dev/fuse")
    host.wait_for_mounts(data, VIEW)
    assert inside(lab, data / "note").exists()
    cover.terminate()
    cover.wait()
    assert remove(host).returncode == 0 and mount_types(lab, data) == []
    assert (data / "note").exists()


def test_an_empty_folder_is_covered_after_a_boot_and_until_it_is_uncovered(start_host, data):
    host = start_host(data=[data])
    form_and_cover(host, data)
    host.boot(data)
    host.lose_state()
    host.folder.mkdir()
    for folder in data, data / ASIDE / "files":  # Then the aside folder has to stay.
        (folder / "stray").touch()
    host.start_cover()
    host.wait_for_mounts(data, VIEW)
    assert remove(host).returncode == 1
    time.sleep(1.5)  # Three reviews.
    assert mount_types(host.lab, data) == []


def test_a_part_of_data_that_is_mounted_elsewhere_does_not_pass_for_current(
        start_host, data, tmp_path):
    fill(data)
    www = tmp_path / "www"
    www.mkdir()
    host = start_host(data=[data], groups=2)
    lab = host.lab
    lab.run("mount", "--bind", data / "inner", www)
    with editing(lab) as config:
        config["group"][1].update(data=[str(www)], directory="/")
    host.start_both_groups()
    words = f"{www} is a bind mount of a part of {data}"
    assert words in lab.understudy("init", "--group", "group1", check=False).stderr
    lab.understudy("init", "--group", "group1", "--accept-stale-files")
    lab.understudy("exec", "--group", "group1", "--", "sh", "-c", "echo current > inner/deep")
    host.start_cover("a1")
    wait_for(lambda: words in lab.logs(), "the warning")
    assert "has changed" in lab.understudy("init", "--group", "group2", check=False).stderr
