"""The host's stale files are moved aside under a cover, and come back whole."""

import os
import shutil
import subprocess

import pytest
from covering import GUARD, VIEW, Host
from evaluator import EVALUATOR
from harness.lab import UNDERSTUDY, wait_for
from operating import editing
from viewing import inside, needs_fuse, serve, wait_for_text

pytestmark = needs_fuse

ASIDE = "understudy-before-init"


@pytest.fixture
def start_host(start_lab, tmp_path):
    """The test itself is outside the lab's mounts, so it sees the disk as a snapshot would."""
    return lambda **options: Host(start_lab(EVALUATOR, **options), tmp_path / "state")


def describe(top):
    """All that a move must keep."""
    return {str(path.relative_to(top)): (status.st_ino, status.st_mode, status.st_uid,
                                         status.st_mtime_ns)
            for path in (top, *top.rglob("*")) for status in [path.lstat()]}


def fill(data):
    (data / "inner").mkdir()
    for name in ("note", ".hidden", "inner/deep"):
        (data / name).write_text("imported")
    (data / "link").symlink_to("note")


def wait_until_aside(folder, staying=()):
    wait_for(lambda: set(os.listdir(folder)) == {ASIDE, *staying}, "the files to be set aside")


def form_and_cover(host, data, staying=(), wrapper=(), options=()):
    host.start_replicas()
    host.lab.understudy("init", *options)
    serve(host.lab, "open('note', 'w').write('current')")
    cover = host.start_cover("a", *wrapper)
    wait_until_aside(data, staying)
    wait_for_text(inside(host.lab, data / "note"), "current")
    # It ends between two reviews.
    cover.terminate()
    cover.wait()


def remove(host, *options):
    return host.lab.run(UNDERSTUDY, "cover", "--remove", *options, check=False)


def test_the_disk_under_a_cover_has_no_stale_files(start_host, data):
    fill(data)
    # Only its owners, or CAP_FOWNER, may rename in such a folder.
    for path in (data, data / "note"):
        os.chown(path, 65534, 65534)
    data.chmod(0o3775)
    before = describe(data)
    host = start_host(data=[data])
    form_and_cover(host, data)
    assert "NOT in any backup" in (data / ASIDE / "README.txt").read_text()
    assert remove(host).returncode == 0
    assert describe(data) == before


@pytest.mark.parametrize("finder", ["record", "configuration", "service"])
def test_the_files_come_back_after_a_boot(start_host, data, finder):
    fill(data)
    before = describe(data).keys()
    host = start_host(data=[data])
    form_and_cover(host, data)
    host.boot(data)
    (data / "inner/made at the boot").mkdir(parents=True)
    if finder == "service":
        for name in "abc":
            shutil.rmtree(host.folder / name)
        host.start_replicas()
        host.start_cover()
        host.wait_for_mounts(data, VIEW)
        assert (data / ASIDE).exists() and remove(host).returncode == 0
    else:
        options = ("--state", host.folder / "a") if finder == "record" else (
            "--config", host.lab.config)
        assert remove(host, *options).returncode == 0
    assert describe(data).keys() == before


@pytest.mark.parametrize("call", ["mkdirat", "fsync", "renameat2", "unlinkat"])
def test_a_crash_at_any_step_of_a_move_loses_nothing(start_host, data, call):
    fill(data)
    before = {name: facts for name, facts in describe(data).items() if name != "."}
    host = start_host(data=[data])
    form_and_cover(host, data)
    options = ("--state", host.folder / "a")

    def come_back():
        assert remove(host, "--config", host.lab.config, *options).returncode == 0
        assert {name: facts for name, facts in describe(data).items() if name != "."} == before

    def is_aside():
        return os.listdir(data) == [ASIDE]

    for step in range(1, 100):
        crash = ("strace", "-o", "/dev/null", "-e", f"inject={call}:signal=KILL:when={step}")
        removal = host.lab.run(*crash, UNDERSTUDY, "cover", "--remove", *options, check=False)
        come_back()
        doomed = host.start_cover("a", *crash, "-D")
        wait_for(lambda: doomed.poll() is not None or is_aside(), "a crash, or the move")
        doomed.terminate()
        has_crashed = doomed.wait() != 0
        if step % 2:
            come_back()
        cover = host.start_cover()
        host.wait_for_mounts(data, VIEW)
        wait_until_aside(data)
        cover.terminate()
        cover.wait()
        if removal.returncode == 0 and not has_crashed:
            break
    assert step > 1
    come_back()


def test_a_backup_that_was_put_there_meanwhile_is_not_mixed_with_them(start_host, data):
    fill(data)
    host = start_host(data=[data])
    form_and_cover(host, data)
    host.boot(data)
    for name in ("note", "added"):
        (data / name).write_text("saved")
    mixed = describe(data)
    cover = host.start_cover()
    wait_for(lambda: "was put there after `init`" in host.lab.logs(), "the warning")
    cover.terminate()
    cover.wait()
    refused = remove(host)
    assert refused.returncode == 1 and f"stay in {data / ASIDE}" in refused.stderr
    assert describe(data) == mixed

    shutil.rmtree(host.folder)
    host.start_replicas()
    refused = host.lab.understudy("init", check=False)
    assert refused.returncode == 1 and "from before an earlier `init`" in refused.stderr
    shutil.rmtree(data / ASIDE)
    host.lab.understudy("init")
    assert serve(host.lab, "sorted(__import__('os').listdir())") == "['added', 'note']"


def test_mounts_inside_stay_where_they_are(start_host, data):
    fill(data)
    for name in ("inner/disk", "sealed"):
        (data / name).mkdir()
    before = describe(data)
    host = start_host(data=[data])
    lab = host.lab
    lab.run("sh", "-ec", f"cd {data}; for each in inner/disk sealed; do mount -t tmpfs disk $each; "
                         "printf imported > $each/file; done; mount -o remount,bind,ro sealed")
    form_and_cover(host, data, ["inner", "sealed"], options=["--accept-stale-files"])
    wait_until_aside(data / "inner", ["disk"])
    [original] = inside(lab, "/run/understudy/originals").iterdir()
    assert os.listdir(original / "inner/disk") == [ASIDE]
    assert os.listdir(original / "sealed") == ["file"]
    assert remove(host).returncode == 0
    assert describe(data) == before
    assert os.listdir(inside(lab, data / "inner/disk")) == ["file"]


def test_a_file_that_cannot_be_moved_is_named(start_host, data):
    fill(data)
    before = describe(data)
    if subprocess.run(["chattr", "+i", data / ".hidden"], check=False).returncode != 0:
        pytest.skip("needs immutable files")
    try:
        host = start_host(data=[data])
        form_and_cover(host, data, [".hidden"], ("setpriv", "--bounding-set=-linux_immutable"))
        assert f"cannot change the flags of {data}/.hidden" in host.lab.logs()
        assert remove(host).returncode == 0
    finally:
        subprocess.run(["chattr", "-i", data / ".hidden"], check=True)
    assert describe(data) == before


def test_a_group_that_is_added_later_imports_the_same_folder(start_host, data):
    fill(data)
    host = start_host(data=[data], groups=2)
    lab = host.lab
    host.start_replicas(["a1", "b1", "c1"])
    lab.understudy("init", "--group", "group1")
    host.start_cover("a1")
    wait_until_aside(data)
    with editing(lab) as config:
        first, second = (group["replicas"][0] for group in config["group"])
        address, port = first["address"].split(":")
        second["address"] = f"{address}:{int(port) + 1}"
    host.wait_for_mounts(data, GUARD)
    spawn = lab.spawn
    lab.spawn = lambda *words, on="client", **options: spawn(*words, on=on.replace("a2", "a1"),
                                                             **options)
    host.start_replicas(["a2", "b2", "c2"])
    lab.run("kill", "-HUP", lab.machine("g1").pid)
    lab.understudy("init", "--group", "group2")
    assert lab.understudy("exec", "--group", "group2", "--", "cat", "note").stdout == "imported"
    wait_until_aside(data)


def test_the_server_keeps_the_hosts_folders_inside_data(start_host, data):
    (data / "logs/daily").mkdir(parents=True)
    host = start_host(data=[data])
    with editing(host.lab) as config:
        config["group"][0]["logs"] = [str(data / "logs")]
    form_and_cover(host, data)
    host.lab.understudy("restart")
    assert serve(host.lab, "open('logs/daily/today', 'w').write('line')") == "4"


def test_a_configured_server_can_still_be_checked_on_the_hosts_files(start_host, data):
    fill(data)
    host = start_host(data=[data])
    form_and_cover(host, data)
    with editing(host.lab) as config:
        config["group"][0]["command"] = ["/bin/sh", "-c", "ls -A | xargs; cat inner/deep"]
    done = host.lab.understudy("check", "--group", "group1", "--until-exit", "--output")
    assert ".hidden inner link note\n  imported" in done.stdout
