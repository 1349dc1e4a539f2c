"""The package's view over the data folders, run by its unit's own command. As under systemd, each
replica has a mount namespace of its own, which follows the host's."""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from covering import GUARD, UNITS, VIEW, Host
from evaluator import EVALUATOR
from harness.lab import UNDERSTUDY, wait_for
from operating import editing, wait_protected
from viewing import NOBODY, error_of, inside, mount_types, needs_fuse, serve, wait_for_text

pytestmark = needs_fuse


@pytest.fixture
def start_host(start_lab, tmp_path):
    return lambda **options: Host(start_lab(EVALUATOR, **options), tmp_path / "state")


def test_the_stale_files_never_show_until_a_restore(start_host, data):
    assert "Wants=understudy-cover@%i.service" in (
        UNITS / "understudy-replica@.service.in").read_text()
    (data / "note").write_text("imported")
    host = start_host(data=[data])
    lab, note = host.lab, inside(host.lab, data / "note")
    cover = host.start_cover()
    host.start_replicas()
    assert f"{data} is not covered" in host.doctor()
    lab.understudy("init")
    serve(lab, "open('note', 'w').write('current')")
    wait_for_text(note, "current")
    assert error_of(lambda: note.write_text("edit")) == error_of(note.unlink) == "EROFS"
    assert f"{data} shows the group's files. A backup job must list it" in host.doctor()

    for ending in (signal.SIGKILL, signal.SIGTERM):
        cover.send_signal(ending)
        cover.wait()
        assert error_of(note.read_text) == error_of(lambda: os.listdir(note.parent)) == "ENOTCONN"
        assert "shows nothing" in host.doctor()
        if ending == signal.SIGTERM:
            assert note.parent.is_dir()  # systemd must be able to tell, if it is /home.
            lab.understudy("restart")
            assert serve(lab, "open('note').read()") == "current"
        cover = host.start_cover()
        while error_of(note.read_text):
            assert cover.poll() is None
        assert note.read_text() == "current"
    assert mount_types(lab, data) == VIEW

    # A boot, while the group is down.
    host.stop_replicas()
    cover.kill()
    lab.run(UNDERSTUDY, "cover", "--remove")
    assert note.read_text() == "imported"
    assert not os.listdir(inside(lab, "/run/understudy/originals"))
    host.start_cover()
    host.wait_for_mounts(data, VIEW)
    assert error_of(note.read_text) == "EIO"
    host.start_replicas()
    wait_for_text(note, "current")

    host.stop_replicas()
    host.lose_state()
    lab.run(UNDERSTUDY, "cover", "--remove")
    host.wait_for_mounts(data, [])
    lab.run("sh", "-ec", f"rm -r {data}; mkdir {data}; printf restored > {data}/note")
    host.start_replicas()
    lab.understudy("init")
    host.wait_for_mounts(data, VIEW)
    assert note.read_text() == serve(lab, "open('note').read()") == "restored"


def test_empty_replicas_do_not_uncover_a_host_that_has_lost_its_state(start_host, data):
    (data / "note").write_text("imported")
    host = start_host(data=[data])
    host.start_replicas()
    host.lab.understudy("init")
    cover = host.start_cover()
    wait_for(lambda: not (data / "note").exists(), "the file to be set aside")
    host.stop_replicas()
    host.lose_state()
    host.start_replicas("ab")
    time.sleep(1.5)  # Three reviews.
    assert mount_types(host.lab, data) == VIEW
    cover.terminate()
    cover.wait()
    host.boot(data)
    (host.folder / "a.covered").unlink(missing_ok=True)
    host.lab.config.with_name("a.covered").unlink()
    host.start_cover()
    host.wait_for_mounts(data, VIEW)
    host.start_replicas()
    time.sleep(1.5)
    assert mount_types(host.lab, data) == VIEW
    assert "has been formed before" in host.lab.understudy("init", check=False).stderr
    host.lab.run(UNDERSTUDY, "cover", "--remove")
    wait_for_text(inside(host.lab, data / "note"), "imported")
    host.lab.understudy("init")


def test_a_boot_covers_what_was_covered_without_the_state_disk_or_the_replica(
        start_host, data, tmp_path):
    def started_at_boot():
        script = (UNITS / "understudy-covers").read_text()
        with tempfile.TemporaryDirectory() as units:
            subprocess.run(["sh", "-c", script.replace("/etc/understudy", str(lab.config.parent)),
                            "generator", units], check=True)
            return [each.name for each in Path(units).glob("multi-user.target.wants/*")]

    host = start_host(data=[data])
    lab = host.lab
    host.start_replicas()
    lab.understudy("init")
    cover = host.start_cover()
    wait_for((host.folder / "a.covered").exists, "the record")
    cover.terminate()
    cover.wait()
    host.boot(data)
    host.lose_state()
    lab.config.write_text("")  # A fleet's groups are on the state disk too.
    assert started_at_boot() == ["understudy-cover@a.service"]
    assert host.start_cover().wait() == 1
    assert mount_types(lab, data) == GUARD
    lab.understudy("cover", "--remove")
    assert started_at_boot() == [] and mount_types(lab, data) == []


def test_covers_follow_the_folders_that_the_server_has(start_host, data, tmp_path):
    dropped, added, full, link = (tmp_path / name
                                  for name in ("dropped", "new/added", "full", "link"))
    for folder in (data, dropped, full, tmp_path / "target"):
        folder.mkdir(exist_ok=True)
        (folder / "note").write_text("host's")
    link.symlink_to("target")
    host = start_host(data=[data])
    lab = host.lab

    def configure(*folders):
        with editing(lab) as config:
            config["group"][0]["data"] = [str(each) for each in (data, *folders)]

    configure(dropped, link)
    host.start_cover()
    host.start_replicas()
    lab.understudy("init")
    for folder in (data, dropped, link):
        serve(lab, f"open('{folder}/note', 'w').write('current')")
        wait_for_text(inside(lab, folder / "note"), "current")

    configure(added)
    time.sleep(1)
    assert mount_types(lab, dropped) == VIEW and mount_types(lab, added) == []
    lab.understudy("restart")
    assert serve(lab, f"open('{dropped}/note').read()") == "host's"
    host.wait_for_mounts(dropped, [])
    serve(lab, f"open('{added}/note', 'w').write('new')")
    wait_for_text(inside(lab, added / "note"), "new")
    assert added.parent.stat().st_mode & 0o777 == 0o700

    configure(added, full)
    assert lab.understudy("restart", "--timeout", 2, check=False).returncode == 1
    wait_for(lambda: "has files that `init` did not import" in lab.logs(1000), "the refusal")
    assert inside(lab, full / "note").read_text() == "host's"
    assert inside(lab, added / "note").read_text() == "new"


def test_a_change_that_the_server_has_not_taken_up_uncovers_nothing(start_host, data, tmp_path):
    full = tmp_path / "full"
    for folder in (data, full):
        folder.mkdir(exist_ok=True)
        (folder / "note").write_text("host's")
    host = start_host(data=[data])
    lab, note = host.lab, inside(host.lab, data / "note")
    host.start_replicas()
    lab.understudy("init")
    serve(lab, "open('note', 'w').write('current')")
    cover = host.start_cover()
    wait_for_text(note, "current")
    wait_for((host.folder / "a.covered").exists, "the record")
    with editing(lab) as config:
        config["group"][0].update(data=[str(full)], directory="/")

    def boot():
        cover.terminate()
        cover.wait()
        lab.run(UNDERSTUDY, "cover", "--remove")
        started = host.start_cover()
        wait_for_text(note, "current")
        return started

    cover = boot()
    assert lab.understudy("restart", "--timeout", 2, check=False).returncode == 1
    wait_for(lambda: "has files that `init` did not import" in lab.logs(1000), "the refusal")
    boot()


@pytest.mark.parametrize("where", ["on", "above"])
def test_a_disk_that_comes_late_is_covered_and_then_imported(start_host, tmp_path, where):
    share = tmp_path / "srv/share"
    share.mkdir(parents=True)
    (share / "note").write_text("under the disk")
    host = start_host(data=[share])
    lab, note = host.lab, inside(host.lab, share / "note")
    host.start_replicas()
    lab.understudy("init")
    serve(lab, "open('note', 'w').write('current')")
    host.start_cover()
    wait_for_text(note, "current")
    inner = "" if where == "on" else "share"
    lab.run("sh", "-ec", f"cd {tmp_path}; mkdir -p disk/{inner}; printf saved > disk/{inner}/note; "
                         f"mount --bind disk {share if where == 'on' else share.parent}")
    wait_for_text(note, "current")
    assert (share / "note").read_text() == "under the disk"
    host.stop_replicas()
    host.lose_state()
    lab.run(UNDERSTUDY, "cover", "--remove")
    host.start_replicas()
    wait_for_text(note, "saved")
    lab.understudy("init")
    assert serve(lab, "open('note').read()") == "saved"


@pytest.fixture
def top():
    """Any user can reach it. Named before the host, it outlasts the cover."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        yield Path(name)


def test_a_closed_folder_behind_a_link_guards_a_cover_on_a_host_without_the_link(top, start_host):
    subprocess.run("mkdir -m 750 private; mkdir private/real; printf 1 > private/real/file; "
                   "ln -s private/real link", shell=True, cwd=top, check=True)
    link = top / "link"
    host = start_host(data=[link])
    lab = host.lab
    host.start_replicas()
    lab.understudy("init")
    serve(lab, "open('file', 'w').write('2')")
    link.unlink()
    host.start_cover()
    wait_for_text(inside(lab, link / "file"), "2")
    assert lab.run(*NOBODY, "cat", link / "file", check=False).returncode != 0


def test_init_refuses_a_folder_inside_another_groups_cover(start_host, data):
    (data / "inner").mkdir()
    (data / "inner/note").write_text("stale")
    host = start_host(data=[data], groups=2)
    lab = host.lab
    with editing(lab) as config:
        config["group"][1].update(data=[str(data / "inner")], directory="/")
    host.start_both_groups()
    lab.understudy("init", "--group", "group1")
    host.start_cover("a1")
    host.wait_for_mounts(data, VIEW)
    refused = lab.understudy("init", "--group", "group2", check=False)
    assert refused.returncode == 1 and "lies in another data folder" in refused.stderr


def test_a_folder_that_two_groups_have_on_one_host_shows_neither(start_host, data):
    (data / "note").write_text("imported")
    host = start_host(data=[data], groups=2)
    lab = host.lab
    with editing(lab) as config:
        first, second = (group["replicas"][0] for group in config["group"])
        address, port = first["address"].split(":")
        second["address"] = f"{address}:{int(port) + 1}"
    spawn = lab.spawn
    lab.spawn = lambda *words, on="client", **options: spawn(*words, on=on.replace("a2", "a1"),
                                                             **options)
    host.start_both_groups()
    for name in ("a1", "a2"):
        host.start_cover(name)
    lab.understudy("init", "--group", "group1")
    host.wait_for_mounts(data, GUARD)
    assert error_of(inside(lab, data / "note").read_text) == "ENOTCONN"
    assert "both have files at" in host.doctor("a1")
    lab.run("kill", "-HUP", lab.machine("g1").pid)
    lab.understudy("init", "--group", "group2")
    wait_protected(lab)
    lab.understudy("export", data.parent / "out", "--group", "group2")
    assert (data.parent / f"out{data}/note").read_text() == "imported"
    assert mount_types(lab, data) == GUARD


def test_a_users_symbolic_link_cannot_lead_a_cover_elsewhere(start_host, tmp_path):
    (tmp_path / "target").mkdir()
    (tmp_path / "link").symlink_to("target")
    os.lchown(tmp_path / "link", 65534, 65534)
    host = start_host(data=[tmp_path / "target"])
    with editing(host.lab) as config:
        config["group"][0]["data"] = [str(tmp_path / "link")]
    host.start_cover()
    host.start_replicas()
    host.lab.understudy("init")
    wait_for(lambda: "is not root's" in host.lab.logs(), "the refusal")
    assert mount_types(host.lab, tmp_path / "target") == []


def test_a_server_is_refused_another_groups_stale_files(start_host, data, tmp_path):
    for name in ("note", "known"):
        (data / name).write_text("imported")
    (tmp_path / "other").mkdir()
    host = start_host(data=[data], groups=2)
    lab = host.lab
    with editing(lab) as config:
        config["group"][1].update(data=[str(tmp_path / "other")], directory=str(tmp_path / "other"))
    host.start_both_groups()
    lab.understudy("init")
    wait_protected(lab)

    def cat(name):
        return lab.understudy("exec", "--group", "group2", "--", "cat", data / name, check=False)

    assert cat("known").stdout == "imported"
    serve(lab, "open('note', 'w').write('current')")
    cover = host.start_cover("a1")
    wait_for_text(inside(lab, data / "note"), "current")
    wait_for(lambda: cat("known").returncode != 0, "what was remembered to be forgotten")
    refused = cat("note")
    assert refused.returncode != 0 and refused.stdout == ""
    wait_for(lambda: f"was refused {data}" in lab.logs(1000), "the notice")
    assert "another group's data folder" in lab.logs(1000)

    cover.terminate()
    cover.wait()
    lab.run(UNDERSTUDY, "cover", "--remove")
    wait_for(lambda: cat("note").stdout == "imported", "the host's own file")


def test_a_dropped_folder_is_refused_while_it_is_covered(start_host, data, tmp_path):
    dropped = tmp_path / "dropped"
    dropped.mkdir()
    (dropped / "note").write_text("host's")
    host = start_host(data=[data])
    lab = host.lab
    with editing(lab) as config:
        config["group"][0]["data"] = [str(data), str(dropped)]
    cover = host.start_cover()
    host.start_replicas()
    lab.understudy("init")
    host.wait_for_mounts(dropped, VIEW)
    cover.terminate()
    cover.wait()
    with editing(lab) as config:
        config["group"][0]["data"] = [str(data)]
    lab.understudy("restart")
    refused = lab.understudy("exec", "--", "cat", dropped / "note", check=False)
    assert refused.returncode != 0 and refused.stdout == ""
    wait_for(lambda: f"was refused {dropped}" in lab.logs(1000), "the notice")
    host.start_cover()
    host.wait_for_mounts(dropped, [])
    assert serve(lab, f"open('{dropped}/note').read()") == "host's"


@pytest.mark.parametrize("left", [GUARD, []])
def test_a_dropped_folder_is_awaited_at_each_step_of_its_uncovering(
        start_host, data, tmp_path, left):
    dropped = tmp_path / "dropped"
    dropped.mkdir()
    (dropped / "note").write_text("host's")
    host = start_host(data=[data, dropped])
    lab = host.lab
    cover = host.start_cover()
    host.start_replicas()
    lab.understudy("init")
    host.wait_for_mounts(dropped, VIEW)
    cover.terminate()
    cover.wait()
    if not left:
        lab.run("umount", "--lazy", dropped)
    assert mount_types(lab, dropped) == left
    with editing(lab) as config:
        config["group"][0]["data"] = [str(data)]
    lab.understudy("restart")
    with lab.connect(7000) as client:
        client.sendall(f"open('{dropped}/note').read()\n".encode())
        time.sleep(0.3)  # The later the question comes, the less this tests.
        lab.run(UNDERSTUDY, "cover", "--remove")
        assert client.makefile().readline() == "host's\n"


def test_rechecking_the_hosts_files_leaves_views_alone(start_host, data, tmp_path):
    (data / "note").write_text("imported")
    (tmp_path / "link").symlink_to(data)
    (tmp_path / "plain").write_text("old")
    host = start_host(data=[data])
    lab = host.lab
    cover = host.start_cover()
    host.start_replicas()
    lab.understudy("init")
    host.wait_for_mounts(data, VIEW)
    # The walk through the link remembers the names under the cover.
    assert serve(lab, f"open('{tmp_path}/link/note').read()") == "imported"
    assert serve(lab, f"open('{tmp_path}/plain').read()") == "old"
    cover.send_signal(signal.SIGSTOP)
    try:
        for text in ("new", "newer"):
            (tmp_path / "plain").write_text(text)
            wait_for(lambda: serve(lab, f"open('{tmp_path}/plain').read()") == text, "a recheck")
    finally:
        cover.send_signal(signal.SIGCONT)
