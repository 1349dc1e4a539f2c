"""`understudy mount`, as backup programs use it, and `export`, which reads in the same way."""

import mmap
import os
import random
import shutil
import signal
import stat
import subprocess
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from deadly import signal_runtimes
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, LabError, wait_for
from viewing import (NOBODY, bytes_received, checkpoints, error_of, inside, mount, mount_types,
                     needs_fuse, serve, source_of, wait_for_text)

MIB = 2**20


@pytest.fixture
def work():
    """A folder that any user can reach."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        (Path(name) / "data").mkdir()
        yield Path(name)


@pytest.fixture
def start(start_lab, work):
    return lambda **options: start_lab(EVALUATOR, **{"data": [work / "data"], **options})


def shell(script, folder):
    subprocess.run(["sh", "-ec", script], cwd=folder, check=True)


def fill_with_every_kind(folder):
    (folder / "large").write_bytes(random.Random(1).randbytes(9 * MIB + 5))
    (folder / "crowd").mkdir()
    for number in range(3000):
        (folder / f"crowd/{number:040}").write_text(str(number))
    shell("""
        mkdir -p a/b empty; echo one > a/file; ln a/file a/b/same; ln -s ../file a/b/link
        echo odd > "$(printf 'new\\nline \\377')"; mkfifo pipe; mknod device c 1 3
        truncate -s 40M sparse; echo data | dd of=sparse bs=1M seek=20 conv=notrunc status=none
        chown 1234:5678 a/file; chmod 4751 a/file; chmod 1777 empty
        setfattr -n user.note -v text a/file; setfattr -n user.empty a
        setfacl -m u:77:r large; setfacl -m d:g:88:rx a/b
        touch -d '1999-01-02 03:04:05.678901234' a/file""", folder)


def differences(one, other):
    return subprocess.run(["rsync", "-aHAXcni", "--delete", "--modify-window=-1", f"{one}/",
                           f"{other}/"], check=True, capture_output=True).stdout.splitlines()


@contextmanager
def rewriting(lab, name, size):
    """Has the server fill the file with one byte after another, in place."""
    stop = threading.Event()

    def write():
        with lab.connect(7000, timeout=30) as connection:
            for turn in range(1, 10**9):
                assert evaluate(connection, f"os.pwrite(globals().setdefault('file', os.open("
                                f"'{name}', os.O_RDWR)), bytes([{turn % 256}]) * {size}, 0)")
                if stop.wait(0.1):
                    return done.append(turn)

    done = []
    thread = threading.Thread(target=write)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
    assert done


def cut(lab, work, *replicas):
    for name in replicas:
        lab.understudy("export", work / "cut", "--from", name, "--path", work / "data/small")
        shutil.rmtree(work / "cut")


@needs_fuse
def test_rsync_tar_and_restic_back_up_every_kind_of_file(start, work):
    fill_with_every_kind(work / "data")
    lab = start()
    process = mount(lab, work / "view", "--path", work / "data")
    lab.run(
        "env", "-C", work, f"RESTIC_REPOSITORY={work}/repository", "RESTIC_PASSWORD=x", "sh", "-ec",
        """rsync -aHAXS view/ rsync/
        mkdir tar; tar -C view -cS --format=posix --acls --xattrs . | tar -C tar -x --acls --xattrs
        restic init; restic --no-cache backup view
        restic --no-cache restore latest --target restic""")
    for copy in ("rsync", "tar", "restic/view"):
        assert differences(work / "data", work / copy) == []
    view = inside(lab, work / "view")
    with open(view / "sparse", "rb") as sparse:
        assert os.lseek(sparse.fileno(), 0, os.SEEK_DATA) == 20 * MIB
        assert os.lseek(sparse.fileno(), 20 * MIB, os.SEEK_HOLE) == 20 * MIB + 4096
    assert str((view / "a/file").stat().st_ino) == serve(lab, "os.stat('a/b/same').st_ino")
    assert error_of(lambda: (view / "a/file").write_text("edit")) == "EROFS"
    process.terminate()
    assert process.wait(10) == 0 and not mount_types(lab, work / "view")


@needs_fuse
def test_other_users_get_what_modes_and_access_lists_give(start, work):
    shell("""mkdir -m 700 closed; mkdir closed/share; echo 1 > closed/share/file; cd data
        for name in public private listed barred; do echo 1 > $name; done
        chmod 600 private listed; setfacl -m u:65534:r listed; setfacl -m u:65534:- barred
        mknod -m 666 device c 1 5; cp /usr/bin/id id; chmod 4755 id""", work)
    lab = start(data=[work / "data", work / "closed/share"])
    serve(lab, "open('/tmp/scratch', 'w').write('1'), os.setxattr('public', 'trusted.x', b'1')")
    mount(lab, work / "view", "--max-age", 2)
    top = work / "view" / work.relative_to("/")

    def may(*command):
        return lab.run(*NOBODY, *command, check=False).returncode == 0

    assert {name for name in os.listdir(work / "data") if may("head", "-c1", top / "data" / name)
            } == {"public", "listed", "id"}
    assert lab.run(*NOBODY, top / "data/id", "-u").stdout == "65534\n"
    assert not may("cat", top / "closed/share/file")
    assert lab.run(*NOBODY, "getfattr", "-m-", top / "data/public").stdout == ""
    assert "trusted.x" in lab.run("getfattr", "-m-", top / "data/public").stdout
    shown = lab.run("find", work / "view", "!", "-type", "d").stdout.split()
    assert len(shown) == 7 and all(name.startswith(f"{top}/") for name in shown)
    assert error_of(inside(lab, work / "view/.scratch").stat) == "ENOENT"
    with pytest.raises(LabError, match="have no folder /.scratch"):
        lab.understudy("mount", "--path", "/.scratch", work / "closed")
    serve(lab, "os.chmod('public', 0o600)")
    wait_for(lambda: not may("cat", top / "data/public"), "the new mode")


@needs_fuse
def test_what_is_open_keeps_its_version(start, work):
    size = 16 * MIB
    (work / "data/file").write_bytes(b"o" * size)
    (work / "data/small").write_text("old")
    lab = start()
    mount(lab, work / "view", "--path", work / "data", "--max-age", 2)
    view = inside(lab, work / "view")
    number = (view / "file").stat().st_ino
    with open(view / "file", "rb", buffering=0) as old, os.scandir(view) as listing:
        pages = mmap.mmap(old.fileno(), 0, prot=mmap.PROT_READ)
        assert old.read(1) == b"o"
        for turn in "123":
            serve(lab, f"open('file', 'w').write('{turn}' * {size - 1}), open('{turn}', 'w')")
            cut(lab, work, "a", "b", "c")
            wait_for(lambda: (view / "file").read_bytes() == turn.encode() * (size - 1), "a change")
        assert (view / "file").stat().st_ino == number
        assert os.fstat(old.fileno()).st_size == size
        assert pages[size - 1] == ord("o") and old.read() == b"o" * (size - 1)
        assert sorted(each.name for each in listing) == ["file", "small"]
        pages.close()
    # The same size and time, so that only the content tells.
    assert (view / "small").read_text() == "old"
    serve(lab, "(t := os.stat('small').st_mtime_ns), open('small', 'w').write('new'), "
               "os.utime('small', ns=(t, t))")
    wait_for_text(view / "small", "new")


@pytest.mark.timed
@needs_fuse
def test_looking_costs_a_backup_a_checkpoint_only_after_a_change(start, work):
    (work / "data/note").write_text("first")
    (work / "data/large").write_bytes(random.Random(1).randbytes(32 * MIB))
    lab = start()
    received = bytes_received(lab)
    mount(lab, work / "view", "--path", work / "data", "--max-age", 2)
    note = inside(lab, work / "view/note")
    assert note.read_text() == "first"
    assert bytes_received(lab) - received < MIB
    serve(lab, "open('note', 'w').write('second')")
    wait_for_text(note, "second")
    before = checkpoints(lab)
    assert before[lab.primary()] == 0
    for _ in range(30):
        assert serve(lab, "open('note').read()") == note.read_text()
        time.sleep(0.1)
    time.sleep(0.5)
    serve(lab, "open('note', 'w').write('third')")
    for _ in range(30):
        os.statvfs(inside(lab, work / "view"))
        time.sleep(0.1)
    assert checkpoints(lab) == before
    assert note.read_text() == "third"


@pytest.mark.timed
@needs_fuse
def test_a_backup_goes_on_under_writes_and_through_the_crash_of_its_source(start, work):
    (work / "data/calm").mkdir()
    for number in range(20):
        (work / f"data/calm/{number}").write_bytes(random.Random(number).randbytes(2 * MIB))
    (work / "data/busy").write_bytes(bytes(2 * MIB))
    lab = start()
    process = mount(lab, work / "view", "--path", work / "data", "--max-age", 6)
    with rewriting(lab, "busy", 2 * MIB):
        rsync = lab.spawn("rsync", "-a", "--bwlimit=10m", f"{work}/view/", work / "copy")
        wait_for(lambda: (work / "copy/calm/1").exists(), "the copy to begin")
        source = source_of(lab, process)
        assert source != lab.primary() and rsync.poll() is None
        lab.crash(source)
        assert rsync.wait(60) == 0
        lab.run("env", "-C", work, f"RESTIC_REPOSITORY={work}/repository", "RESTIC_PASSWORD=x",
                "sh", "-ec", "restic init; restic --no-cache backup view; "
                "restic --no-cache restore latest --target restic")
    for copy in (work / "copy", work / "restic/view"):
        assert differences(work / "data/calm", copy / "calm") == []
        busy = (copy / "busy").read_bytes()
        assert busy == busy[:1] * 2 * MIB


@needs_fuse
def test_calls_fail_rather_than_show_what_may_be_stale(start, work):
    (work / "data/note").write_text("first")
    lab = start()
    mount(lab, work / "view", "--path", work / "data", "--max-age", 2)
    view = inside(lab, work / "view")
    assert (view / "note").read_text() == "first"
    lab.cut(*lab.backups())
    time.sleep(2)
    assert error_of((view / "note").read_text) == error_of(lambda: os.listdir(view)) == "EIO"
    assert stat.S_ISDIR(view.stat().st_mode)
    lab.heal()
    wait_for_text(view / "note", "first")


@needs_fuse
def test_a_checkpoint_that_takes_longer_than_the_maximum_age_only_delays_a_view(start, work):
    lab = start()

    def write_beside_stopped_backups(text):
        backups = lab.backups()
        signal_runtimes(lab, backups, signal.SIGSTOP)
        serve(lab, f"open('note', 'w').write('{text}')")
        threading.Timer(3, signal_runtimes, [lab, backups, signal.SIGCONT]).start()

    write_beside_stopped_backups("first")
    mount(lab, work / "view", "--path", work / "data", "--max-age", 2)
    write_beside_stopped_backups("second")
    assert lab.run("cat", work / "view/note").stdout == "second"


def test_export_of_one_file_fetches_little_more(start, work):
    (work / "data/note").write_text("wanted")
    (work / "data/large").write_bytes(random.Random(1).randbytes(32 * MIB))
    lab = start()
    received = bytes_received(lab)
    lab.understudy("export", work / "out", "--path", work / "data/note")
    assert (work / f"out{work}/data/note").read_text() == "wanted"
    assert bytes_received(lab) - received < MIB


@pytest.mark.timed
@pytest.mark.parametrize("overwritten", [False, True])
def test_export_is_of_one_moment_despite_the_crash_of_its_source(start, work, overwritten):
    size = 48 * MIB
    (work / "data/file").write_bytes(b"o" * size)
    (work / "data/small").touch()
    lab = start()
    lab.shape("client", delay_ms=25)
    export = lab.spawn(UNDERSTUDY, "export", "--config", lab.config, work / "out",
                       stderr=subprocess.PIPE, text=True)

    def written():
        return sum(each.stat().st_blocks * 512 for each in (work / "out").rglob("file*"))

    wait_for(lambda: written() > MIB, "the export to begin")
    export.send_signal(signal.SIGSTOP)
    assert written() < size / 2
    source = source_of(lab, export, on="client")
    lab.heal()
    lab.crash(source)
    if overwritten:
        serve(lab, f"open('file', 'r+').write('n' * {size})")
        cut(lab, work, *set("abc") - {source})
    export.send_signal(signal.SIGCONT)
    complaints = export.communicate(timeout=90)[1]
    assert export.returncode == 0 and ("beginning again" in complaints) == overwritten
    assert (work / f"out{work}/data/file").read_bytes() == (b"n" if overwritten else b"o") * size


@needs_fuse
def test_a_number_that_comes_back_is_another_file(start, work):
    (work / "data/folder").mkdir()
    (work / "data/leaving").mkdir()
    (work / "data/folder/note").write_text("first")
    lab = start()
    mount(lab, work / "view", "--path", work / "data", "--max-age", 2)
    view = inside(lab, work / "view")
    folder, leaving = (os.open(view / name, os.O_PATH) for name in ("folder", "leaving"))
    serve(lab, "os.rename('leaving', '/tmp/left'), open('/tmp/left/scratch', 'w')")
    wait_for(lambda: not (view / "leaving").exists(), "the move")
    assert error_of(lambda: os.stat("scratch", dir_fd=leaving)) == "ESTALE"
    with open(view / "folder/note") as old:
        number = os.fstat(old.fileno()).st_ino
        lab.wipe("a", "b", "c")
        (work / "data/folder/note").write_text("other")
        lab.start()
        lab.understudy("init")
        wait_for_text(view / "folder/note", "other")
        assert (view / "folder/note").stat().st_ino == number
        assert error_of(old.read) == "EIO"
    assert error_of(lambda: os.stat("note", dir_fd=folder)) == "ESTALE"
    os.close(folder)
    os.close(leaving)


@needs_fuse
def test_a_slow_reader_holds_on_to_one_copy(start, work):
    size = 16 * MIB
    (work / "data/file").write_bytes(b"o" * size)
    (work / "data/small").touch()
    lab = start()
    process = mount(lab, work / "view", "--path", work / "data", "--max-age", 2)
    with open(inside(lab, work / "view/file"), "rb", buffering=0) as old:
        assert old.read(MIB) == b"o" * MIB
        source = source_of(lab, process)
        for turn in range(8):
            serve(lab, f"open('file', 'r+').write('{turn}' * {size})")
            cut(lab, work, source)
        assert old.read() == b"o" * (size - MIB)
    # Beside it, the checkpoint's and the server's own. The rest is Python and its libraries.
    assert (lab.machine(source).state_folder / "volume/files").stat().st_size < 3 * size + 32 * MIB


def test_mistakes_are_explained(start, work):
    lab = start()
    for words, complaint in {(work / "missing",): "No such file or directory",
                             ("--path", "data", work): "must be absolute",
                             ("--path", "/elsewhere", work): "have no folder /elsewhere",
                             ("--group", "group2", work): "group1"}.items():
        with pytest.raises(LabError, match=complaint):
            lab.understudy("mount", *words)
    lab.crash("a", "b")
    with pytest.raises(LabError, match="has no primary"):
        lab.understudy("mount", work)


def overwrite_everywhere(lab, work, expression):
    """Until no replica has a block of what was there before."""
    for turn in "123":
        serve(lab, expression.format(turn=turn))
        cut(lab, work, "a", "b", "c")


@needs_fuse
@pytest.mark.parametrize("what", ["replicas", "runtimes"])
def test_a_backup_succeeds_after_a_rolling_restart(start, work, what):
    size = 8 * MIB
    (work / "data/folder").mkdir()
    for name in ("file", "opened", "calm"):
        (work / "data" / name).write_bytes(b"o" * size)
    (work / "data/small").touch()
    lab = start()
    mount(lab, work / "view", "--path", work / "data", "--max-age", 600)
    view = inside(lab, work / "view")
    assert (view / "file").stat().st_size == size
    with (open(view / "opened", "rb") as opened, open(view / "calm", "rb") as calm,
          os.scandir(view / "folder") as listing):
        for name in "abc":
            if what == "replicas":
                lab.stop(name)
                lab.start()
            else:
                old = lab.machine(name).processes()[1]
                signal_runtimes(lab, name, signal.SIGKILL)
                wait_for(lambda: set(lab.machine(name).processes()[1:2]) - {old}, "a new runtime")
            lab.wait_ready()
        overwrite_everywhere(lab, work, "open('folder/{turn}', 'w'), [open(name, 'r+').write("
                             f"'{{turn}}' * {size + 1}) for name in ('file', 'opened')]")
        assert (view / "file").read_bytes() == b"3" * (size + 1)
        assert error_of(opened.read) == "EIO"
        assert (view / "opened").read_bytes() == b"3" * (size + 1)
        assert calm.read() == b"o" * size
        assert sorted(each.name for each in listing) in ([], ["1", "2", "3"])


@needs_fuse
def test_a_file_that_was_only_copied_stays_readable(start, work):
    content = os.urandom(16 * MIB)
    (work / "data/film").write_bytes(content)
    (work / "data/small").touch()
    lab = start()
    process = mount(lab, work / "view", "--path", work / "data")
    with open(inside(lab, work / "view/film"), "rb", buffering=0) as film:
        first = film.read(MIB)
        source = source_of(lab, process)
        lab.understudy("exec", "--", "cp", "--reflink=always", "film", "copy", input="")
        for name in "abc":
            cut(lab, work, name)
        lab.crash(source)
        lab.primary()
        assert first + film.read() == content
