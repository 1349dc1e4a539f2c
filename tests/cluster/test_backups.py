"""What the server stored comes back whole, through `export` and `init`."""

import os
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY
from operating import editing, spawn_node, wait_protected

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs owners and trusted attributes")

UNPRIVILEGED = ["setpriv", "--bounding-set=-sys_admin", UNDERSTUDY]
FAR = (2**62 * 10**9 + 5, -2**62 * 10**9 + 7)
AWKWARD = [
    "open('plain', 'w').write('precious')",
    "open('tagged', 'w').write('x'), os.setxattr('tagged', 'user.note', b'v' * 8192)",
    "os.setxattr('plain', 'trusted.id', b'42')",
    "open('sparse', 'w').write('head'), os.truncate('sparse', 17 << 40)",
    f"open('dated', 'w').close(), os.utime('dated', ns={FAR})",
]
DESCRIBE = ("[(name, s.st_mode, s.st_uid, s.st_size, s.st_atime_ns, s.st_mtime_ns,"
            " open(name).read(8), {key: os.getxattr(name, key) for key in os.listxattr(name)})"
            " for name in sorted(os.listdir()) for s in [os.stat(name)]]")


def ask(lab, *expressions):
    with lab.connect(7000) as connection:
        return [evaluate(connection, each) for each in expressions][-1]


def start_empty_and_unprivileged(lab):
    lab.stop("a", "b", "c")
    for name in "abc":
        spawn_node(lab, "replica", name, name, "--state", lab.folder / f"new-{name}",
                   program=UNPRIVILEGED)


def export_to_new_file_system(lab, tmp_path, mount, *options):
    """Returns the outcome, and a copy of what was written."""
    script = """mount $1 "$2" && { "${@:4}" "$2/out"; status=$?; }
                cp -a "$2/out" "$3" && exit $status"""
    (tmp_path / "disk").mkdir()
    done = lab.run("unshare", "--mount", "bash", "-c", script, "-", mount, tmp_path / "disk",
                   tmp_path / "copy", UNDERSTUDY, "export", "--config", lab.config, *options,
                   on="router", check=False)
    return done, tmp_path / "copy"


def test_an_image_brings_everything_back(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=data)
    before = ask(lab, *AWKWARD, DESCRIBE)
    assert str(FAR[0]) in before and str(FAR[1]) in before
    image = tmp_path / "image"
    assert lab.understudy("export", "--image", image).stderr == ""
    start_empty_and_unprivileged(lab)
    assert "is not an image" in lab.understudy("init", "--image", data, check=False).stderr
    lab.run(*UNPRIVILEGED, "init", "--config", lab.config, "--image", image, on="router")
    wait_protected(lab)
    assert ask(lab, DESCRIBE) == before

    subprocess.run([UNDERSTUDY, "export", tmp_path / "one", "--state", image, "--path",
                    data / "plain"], check=True)
    assert (tmp_path / "one" / data.relative_to("/") / "plain").read_text() == "precious"


def test_a_deep_tree_comes_back_with_nothing_from_the_target(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=data)
    descend = "[(os.makedirs('d' * 200, exist_ok=True), os.chdir('d' * 200)) for _ in range(25)]"
    look = "os.stat('payroll').st_mode, os.listxattr('payroll'), os.stat('.').st_mode"
    before = ask(lab, descend, "open('payroll', 'w').close(), os.chmod('payroll', 0o640)", look)
    backups = tmp_path / "backups"
    backups.mkdir()
    backups.chmod(0o2755)
    nobody_reads = struct.pack("<I" + "HHi" * 5, 2, 1, 7, -1, 2, 5, 65534, 4, 5, -1, 16, 5, -1,
                               32, 0, -1)
    os.setxattr(backups, "system.posix_acl_default", nobody_reads)
    lab.understudy("export", backups)
    assert os.listxattr(backups / data.parts[1]) == []
    data.rmdir()
    (backups / data.relative_to("/")).rename(data)
    start_empty_and_unprivileged(lab)
    lab.understudy("init")
    wait_protected(lab)
    assert ask(lab, descend, look) == before


def test_ext4_loses_only_what_it_cannot_hold(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=data)
    ask(lab, *AWKWARD)
    subprocess.run(["mkfs.ext4", "-q", "-b4096", tmp_path / "ext4", "32M"], check=True)
    done, copy = export_to_new_file_system(lab, tmp_path, f"-o loop {tmp_path}/ext4",
                                           "--accept-lost-attributes")
    assert done.returncode == 1
    losses = (copy / "export-losses.txt").read_text().splitlines()
    assert sorted(line.split()[0] for line in losses) == [
        f"{data}/{name}" for name in ("dated", "sparse", "tagged")]
    assert all(line in done.stderr for line in losses)
    tree = copy / data.relative_to("/")
    assert {path.name: path.read_text().rstrip("\0") for path in tree.iterdir()} == {
        "plain": "precious", "tagged": "x", "sparse": "head", "dated": ""}
    assert not (copy / "export-incomplete").exists()


def test_a_target_that_fills_up_keeps_the_files_that_fit(start_lab, data, tmp_path):
    (data / "large").write_bytes(os.urandom(12 << 20))
    for number in range(20):
        (data / f"small{number}").write_text(str(number))
    lab = start_lab(EVALUATOR, data=data)
    lab.stop("c")
    done, copy = export_to_new_file_system(lab, tmp_path, "-t tmpfs -o size=8M none", "--state",
                                           lab.machine("c").state_folder, "--checkpoint-only")
    assert done.returncode == 1
    assert f"{data}/large is missing (No space left on device)" in done.stderr
    assert {path.name: path.read_text() for path in (copy / data.relative_to("/")).iterdir()} == {
        f"small{number}": str(number) for number in range(20)}


@pytest.mark.parametrize("name_length", [10, 250])
def test_an_export_that_fills_its_disk_shows_that_it_is_not_whole(start_lab, data, tmp_path,
                                                                  name_length):
    for number in range(3000):
        (data / f"{number:0{name_length}}").write_text("x")
    lab = start_lab(EVALUATOR, data=data)
    done, copy = export_to_new_file_system(lab, tmp_path, "-t tmpfs -o size=3M none")
    assert done.returncode == 1
    if name_length == 10:
        missing = (copy / "export-losses.txt").read_text().count("is missing")
        assert 0 < missing == 3000 - len(os.listdir(copy / data.relative_to("/")))
    else:
        assert os.listdir(copy) == ["export-incomplete"]
        assert os.listdir(copy / "export-incomplete/tree" / data.relative_to("/"))


def test_an_export_of_a_stopped_replica_names_its_epoch(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=data)
    lab.stop("c")
    lab.understudy("switchover", "--to", "b" if lab.primary() == "a" else "a")
    ask(lab, "open('note', 'w').write('later')")
    lab.stop("a", "b")

    def epoch(name):
        done = lab.understudy("export", tmp_path / name, "--state", lab.machine(name).state_folder)
        assert "the one in the higher epoch" in done.stderr
        return int(done.stdout.partition("of epoch")[2])

    assert epoch("a") > epoch("c") > 0


def test_a_failed_export_leaves_its_mark_and_can_be_run_again(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=data)
    assert lab.understudy("export", tmp_path / "out", "--path", "/nowhere", check=False).returncode
    assert os.listdir(tmp_path / "out") == ["export-incomplete"]
    lab.understudy("export", tmp_path / "out")
    assert not (tmp_path / "out/export-incomplete").exists()


def test_an_export_keeps_the_folders_above_data_closed(start_lab, tmp_path):
    subprocess.run("""mkdir -p private/share linked hidden/share out; chmod 700 hidden
        chown 77:88 private; chmod 750 private; setfacl -m u:99:x private
        ln -s ../hidden/share linked/share""", shell=True, cwd=tmp_path, check=True)
    lab = start_lab(EVALUATOR, data=[tmp_path / "private/share"])
    with editing(lab) as config:
        config["group"][0]["data"].append(str(tmp_path / "linked/share"))
    lab.understudy("restart")
    lab.understudy("export", "--image", tmp_path / "image")
    lab.understudy("export", "--state", tmp_path / "image", tmp_path / "out")

    def guard(folder):
        status = folder.stat()
        return (status.st_mode, status.st_uid, status.st_gid,
                os.getxattr(folder, "system.posix_acl_access"))

    copy = tmp_path / "out" / tmp_path.relative_to("/")
    assert guard(copy / "private") == guard(tmp_path / "private")
    assert (copy / "linked").stat().st_mode & 0o777 == 0o700


def test_init_supplies_the_attributes_that_a_replica_cannot_read(start_lab, data):
    lab = start_lab(EVALUATOR, data=data)
    (data / "folder").mkdir()
    (data / "folder/link").symlink_to("nowhere")
    paths = [data, data / "folder", data / "folder/link"]
    for number in range(100):
        paths.append(data / f"file{number}")
        paths[-1].touch()
    for path in paths:
        os.setxattr(path, "trusted.name", path.name.encode(), follow_symlinks=False)
    start_empty_and_unprivileged(lab)

    refusal = lab.run(*UNPRIVILEGED, "init", "--config", lab.config, on="router", check=False)
    assert refusal.returncode == 1 and "trusted.*" in refusal.stderr
    assert all(line.startswith("Waiting: ") for line in lab.understudy("init").stderr.splitlines())
    wait_protected(lab)
    assert ask(lab, "[os.getxattr(path, 'trusted.name', follow_symlinks=False).decode()"
                    f" for path in {list(map(str, paths))}]") == str([each.name for each in paths])


def test_init_refuses_to_drop_attributes_whoever_the_server_is(start_lab, data):
    (data / "ledger").touch()
    lab = start_lab(EVALUATOR, data=data)
    with editing(lab) as config:
        config["group"][0]["user"] = "nobody"
    start_empty_and_unprivileged(lab)
    refusal = lab.run(*UNPRIVILEGED, "init", "--config", lab.config, on="router", check=False)
    assert refusal.returncode == 1 and "Nothing was changed" in refusal.stderr


def test_init_says_what_it_was_allowed_to_lose(start_lab, data):
    lab = start_lab(EVALUATOR, data=data)
    (data / "ledger").touch()
    start_empty_and_unprivileged(lab)
    subprocess.run(["chattr", "+a", data / "ledger"], check=True)
    try:
        done = lab.run(*UNPRIVILEGED, "init", "--config", lab.config, "--accept-lost-attributes",
                       on="router")
    finally:
        subprocess.run(["chattr", "-a", data / "ledger"], check=True)
    assert "trusted.*" in done.stderr
    assert f"such as {data}/ledger, are immutable or append-only" in done.stderr


def test_far_times_come_through_the_import_the_host_and_the_export(start_lab):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        data, host, target = (Path(name) / each for each in ("data", "host", "target"))
        data.mkdir()
        for path in (data / "file", host):
            path.touch()
            os.utime(path, ns=FAR)
        lab = start_lab(EVALUATOR, data=data)
        assert ask(lab, f"os.stat('file').st_atime_ns, os.stat('{host}').st_mtime_ns") == str(FAR)
        lab.understudy("export", target)
        status = (target / data.relative_to("/") / "file").stat()
        assert (status.st_atime_ns, status.st_mtime_ns) == FAR


def test_a_user_can_export_folders_that_are_closed_to_their_owner(start_lab, tmp_path):
    with tempfile.TemporaryDirectory() as name:
        data = Path(name) / "data"
        (data / "closed").mkdir(parents=True)
        (data / "closed/file").write_text("kept")
        os.link(data / "closed/file", data / "second")
        (data / "closed").chmod(0)
        Path(name).chmod(0o555)
        lab = start_lab(EVALUATOR, data=data)
        powerless = "--bounding-set=-dac_override,-dac_read_search,-fowner"
        lab.run("setpriv", powerless, UNDERSTUDY, "export", "--config", lab.config,
                tmp_path / "out", on="router")
        tree = tmp_path / "out" / data.relative_to("/")
        assert (tree / "closed").stat().st_mode & 0o777 == 0
        assert (tree / "second").samefile(tree / "closed/file")


def test_an_export_says_what_it_leaves_out(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=data)
    ask(lab, "open('/var/log/server.log', 'w').write('x')")
    assert lab.understudy("export", tmp_path / "out").stderr == ""
    ask(lab, "open('/var/tmp/upload', 'w').write('half')")
    shutil.rmtree(tmp_path / "out")
    assert lab.understudy("export", tmp_path / "out").stderr == ""
    assert (tmp_path / "out/.scratch/var/tmp/upload").read_text() == "half"
    assert os.listdir(tmp_path / "out/.scratch") == ["var"]
    lab.understudy("export", tmp_path / "scratch", "--path", "/.scratch")
    assert (tmp_path / "scratch/.scratch/var/tmp/upload").read_text() == "half"
    assert "written after that checkpoint" in lab.understudy(
        "export", tmp_path / "old", "--checkpoint-only").stderr
    lab.stop("c")
    assert "had not received when it stopped" in lab.understudy(
        "export", tmp_path / "stopped", "--state", lab.machine("c").state_folder).stderr
