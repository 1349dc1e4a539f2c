"""Covers on hosts where a folder has several names, or where covering goes wrong."""

import os
import shutil
import signal

import pytest
from covering import GUARD, VIEW, Host
from evaluator import EVALUATOR
from harness.lab import UNDERSTUDY, wait_for
from operating import editing, wait_protected
from viewing import error_of, inside, mount_types, needs_fuse, serve, wait_for_text

pytestmark = needs_fuse


@pytest.fixture
def start_host(start_lab, tmp_path):
    return lambda **options: Host(start_lab(EVALUATOR, **options), tmp_path / "state")


def form(host):
    host.start_replicas()
    host.lab.understudy("init")
    serve(host.lab, "open('note', 'w').write('current')")


@pytest.mark.parametrize("source", ["disk", "data"])
def test_a_bind_mounted_folder_keeps_its_guard(start_host, data, tmp_path, source):
    disk = data if source == "data" else tmp_path / "a disk"
    disk.mkdir(exist_ok=True)
    (disk / "note").write_text("imported")
    host = start_host(data=[data])
    lab, note = host.lab, inside(host.lab, data / "note")
    lab.run("mount", "--bind", disk, data)
    form(host)
    for _ in range(2):
        cover = host.start_cover()
        wait_for_text(note, "current")
        cover.terminate()
        cover.wait()
        assert error_of(note.read_text) == "ENOTCONN"
        assert error_of(inside(lab, disk / "note").read_text) == "ENOTCONN"
    lab.run(UNDERSTUDY, "cover", "--remove")
    assert note.read_text() == inside(lab, disk / "note").read_text() == "imported"
    assert not os.listdir(inside(lab, "/run/understudy/originals"))


def test_removing_a_cover_leaves_the_disk_mounted(start_host, data, tmp_path):
    (tmp_path / "elsewhere").mkdir()
    host = start_host(data=[data])
    lab = host.lab
    lab.run("sh", "-ec", f"mount -t tmpfs disk {data}; printf imported > {data}/note; "
                         f"mount --bind {data} {tmp_path}/elsewhere")
    form(host)
    cover = host.start_cover()
    wait_for_text(inside(lab, data / "note"), "current")
    cover.send_signal(signal.SIGKILL)
    cover.wait()
    lab.run(UNDERSTUDY, "cover", "--remove")
    assert mount_types(lab, data) == mount_types(lab, tmp_path / "elsewhere") == ["tmpfs"]
    assert inside(lab, data / "note").read_text() == "imported"


def test_a_restore_ignores_what_a_cover_has_left_behind(start_host, data):
    (data / "note").write_text("imported")
    host = start_host(data=[data])
    lab = host.lab
    form(host)
    cover = host.start_cover()
    host.wait_for_mounts(data, VIEW)
    wait_for_text(inside(lab, data / "note"), "current")
    cover.terminate()
    cover.wait()
    lab.run("umount", "--lazy", data)
    host.stop_replicas()
    shutil.rmtree(host.folder)
    lab.run("sh", "-ec", f"mv {data} {data}.old; mkdir {data}; printf saved > {data}/note")
    host.start_replicas()
    lab.understudy("init")
    assert serve(lab, "open('note').read()") == "saved"
    lab.run(UNDERSTUDY, "cover", "--remove")
    assert not os.listdir(inside(lab, "/run/understudy/originals"))


def test_a_server_is_refused_a_cover_by_any_name(start_host, data, tmp_path):
    disk, other, later = (tmp_path / name for name in ("disk", "other", "later"))
    for folder in (disk / "inner", other, later):
        folder.mkdir(parents=True)
    host = start_host(data=[data], groups=2)
    lab = host.lab
    lab.run("mount", "--bind", disk, data)
    with editing(lab) as config:
        config["group"][1].update(data=[str(other)], directory=str(other))
    host.start_both_groups()
    lab.understudy("init")
    wait_protected(lab)
    serve(lab, "open('inner/note', 'w').write('secret')")
    host.start_cover("a1")
    wait_for_text(inside(lab, disk / "inner/note"), "secret")
    lab.run("mount", "--bind", data / "inner", later)
    for name in (disk / "inner/note", later / "note"):
        refused = lab.understudy("exec", "--group", "group2", "--", "cat", name, check=False)
        assert refused.stdout == "" and "Object is remote" in refused.stderr


def test_a_folder_is_contested_across_a_hosts_addresses(start_host, data):
    host = start_host(data=[data], groups=2)
    lab = host.lab
    host.start_replicas(["a1", "b1", "c1"])
    lab.understudy("init", "--group", "group1")
    host.start_cover("a1")
    host.wait_for_mounts(data, VIEW)
    assert 'is covered for replica "a1", of another group' in host.doctor("a2")
    lab.run("ip", "address", "add", f"{lab.machine('a2').address}/32", "dev", "lo", on="a1")
    host.wait_for_mounts(data, GUARD)
    wait_for(lambda: "both have files at" in lab.logs(), "the reason")


@pytest.mark.parametrize("top", ["/mnt", "/var/tmp"])
def test_folders_that_a_cover_made_let_in_whom_the_real_ones_do(start_host, top):
    host = start_host()
    lab, share = host.lab, f"{top}/app/share"
    lab.run("sh", "-ec", f"mount -t tmpfs -o mode=755 host {top}; mkdir -p {share}; "
                         f"echo 1 > {share}/note; chown 0:65534 {top}/app; chmod 750 {top}/app")
    with editing(lab) as config:
        config["group"][0].update(data=[share], directory="/")
    host.start_replicas()
    lab.understudy("init")
    lab.run("rm", "-r", f"{top}/app")

    def readers():
        lab.understudy("restart")
        return [user for user in ("nobody", "daemon") if lab.understudy(
            "exec", "--user", user, "--", "cat", f"{share}/note", check=False).stdout == "1\n"]

    assert readers() == ["nobody"]
    host.start_cover()
    host.wait_for_mounts(share, VIEW)
    assert readers() == ["nobody"]


def test_a_boot_with_a_broken_configuration_leaves_the_folder_guarded(start_host, data):
    (data / "note").write_text("imported")
    host = start_host(data=[data])
    lab, note = host.lab, inside(host.lab, data / "note")
    form(host)
    cover = host.start_cover()
    wait_for_text(note, "current")
    cover.terminate()
    cover.wait()
    lab.run(UNDERSTUDY, "cover", "--remove")
    sound = lab.config.read_text()
    lab.config.write_text(sound + "[[mistake")
    assert host.start_cover().wait() == 1
    assert error_of(note.read_text) == "ENOTCONN"
    lab.config.write_text(sound)
    host.start_cover()
    wait_for_text(note, "current")


@pytest.mark.parametrize("by_link", [False, True])
def test_a_server_is_refused_the_stale_names_of_its_own_data(start_lab, data, tmp_path, by_link):
    (data / "inner").mkdir()
    (data / "inner/note").write_text("imported")
    (tmp_path / "plain").write_text("host's")
    (tmp_path / "link").symlink_to(data)
    lab = start_lab(EVALUATOR, data=[tmp_path / "link" if by_link else data])
    serve(lab, "open('inner/note', 'w').write('current')")
    for number, source in enumerate((data / "inner", data, tmp_path)):
        alias = tmp_path / f"alias{number}"
        alias.mkdir()
        lab.run("mount", "--bind", source, alias)
        lab.understudy("reload")
        note = alias / (data / "inner/note").relative_to(source)
        refused = lab.understudy("exec", "--", "cat", note, check=False)
        assert refused.stdout == "" and "Object is remote" in refused.stderr
    assert serve(lab, f"open('{alias}/plain').read()") == "host's"


def test_a_replica_that_cannot_see_the_originals_still_refuses_a_cover(start_host, data, tmp_path):
    (tmp_path / "other").mkdir()
    host = start_host(data=[data], groups=2)
    lab = host.lab
    with editing(lab) as config:
        config["group"][1].update(data=[str(tmp_path / "other")], directory="/")
    host.start_replicas(["a1", "b1", "c1"])
    # Their own /run has no originals, which is all that a replica without the capability can tell.
    for name in ("a2", "b2", "c2"):
        (host.folder / name).mkdir()
        host.run_unit("replica", name, "unshare", "--mount", "--propagation=slave", "sh", "-ec",
                      'mount -t tmpfs run /run; exec "$@"', "sh")
    lab.understudy("init")
    wait_protected(lab)
    serve(lab, "open('note', 'w').write('secret')")
    host.start_cover("a1")
    wait_for_text(inside(lab, data / "note"), "secret")
    refused = lab.understudy("exec", "--group", "group2", "--", "cat", data / "note", check=False)
    assert refused.stdout == "" and "Object is remote" in refused.stderr
