"""`understudy snapshot` and clones, as the server and stock clients meet them."""

import errno
import json
import os
import re
import tempfile
from pathlib import Path

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.recovery import replica
from harness.samba import prepare, wait_until_serving
from harness.shares import smbclient

PATIENCE = 120
FICLONE = 0x40049409

HELPERS = """
import fcntl, mmap, threading
def read(name):
    with open(name, "rb") as file:
        return file.read()
def save(name, content):
    with open(name, "wb") as file:
        file.write(content)
def error(call, *arguments):
    try:
        call(*arguments)
    except OSError as failure:
        return failure.errno
"""


def listing(lab):
    return json.loads(lab.understudy("snapshot list", "--json").stdout)


def names(lab):
    return [each["name"] for each in listing(lab)["snapshots"]]


def take(lab):
    return lab.understudy("snapshot take").stdout.strip()


def rebuild_the_primary(lab):
    [rebuilt] = lab.wipe("primary")
    lab.start(rebuilt)
    wait_for(lambda: lab.understudy("switchover", "--to", rebuilt, check=False).returncode == 0,
             "the rebuilt replica to lead", PATIENCE)


@pytest.fixture
def group(start_lab, data):
    """A lab, and a function that has its server evaluate an expression."""
    lab = start_lab(EVALUATOR, data=[data], set=['volume_limit = "64MiB"', "show_snapshots = true"])
    with lab.connect(7000, timeout=PATIENCE) as session:
        evaluate(session, f"exec({HELPERS!r})")
        yield lab, lambda expression: eval(evaluate(session, f"repr(({expression}))"))
    assert not [line for node in lab.nodes() for line in node.log.read_text().splitlines()
                if "diverged" in line]


@pytest.mark.skipif(os.getuid() != 0, reason="the server changes user")
def test_smbclient_lists_and_fetches_previous_versions_also_after_a_rebuild(start_lab):
    def smb(script, text=""):
        return lab.run(*smbclient(script), input=text, timeout=PATIENCE).stdout

    with tempfile.TemporaryDirectory() as folder:
        arguments = prepare(Path(folder))
        with open(f"{folder}/smb.conf", "a") as conf:
            conf.write(f"[share]\nvfs objects = shadow_copy2\nshadow:mountpoint = {folder}/share\n")
        lab = start_lab(**arguments, set=["show_snapshots = true"])
        wait_until_serving(lab)
        versions = {}
        for text in "of Monday", "of Tuesday":
            smb("put - report", text)
            versions[take(lab)] = text
        smb("rm report; put - other")

        def check():
            assert set(re.findall(r"^@GMT\S+", smb("allinfo other"), re.M)) == set(versions)
            for name, text in versions.items():
                assert smb(f"get {name}/report -").startswith(text)

        check()
        rebuild_the_primary(lab)
        check()


def test_a_snapshot_has_one_moment_of_a_mapped_file_and_cannot_be_changed(group, tmp_path, data):
    lab, ask = group
    ask("[save(name, bytes(9000)) for name in ('table', '/tmp/table')]")
    ask("len(maps := [mmap.mmap(os.open(name, os.O_RDWR), 0) for name in ('table', '/tmp/table')])")
    taken = []
    for value in 1, 2, 3:
        for _ in range(4):  # So that the page stays open to stores.
            ask(f"[each.__setitem__(5000, {value}) for each in maps]")
        taken.append(take(lab))
        if value == 2:
            rebuild_the_primary(lab)
    ask("maps[0].__setitem__(5000, 4), os.rename('table', 'moved')")
    assert ask("os.listdir(), os.listdir('.snapshots')") == (["moved"], taken)
    assert ask(f"[read(f'.snapshots/{{name}}/table')[5000] for name in {taken}]") == [1, 2, 3]

    past = f".snapshots/{taken[0]}"
    for call in (f"open, '{past}/table', 'r+'", f"open, '{past}/new', 'w'",
                 f"os.remove, '{past}/table'", f"os.chmod, '{past}', 0",
                 f"os.setxattr, '{past}/table', 'user.x', b''", f"os.rmdir, '{past}'",
                 "os.mkdir, '.snapshots/new'", "os.rename, '.snapshots', 'mine'"):
        assert ask(f"error({call})") == errno.EROFS, call
    assert ask(f"error(os.link, '{past}/table', 'mine')") == errno.EXDEV
    assert ask(f"os.chdir('{past}'), os.getcwd(), os.chdir('../..'), os.getcwd()")[1::2] \
        == (str(data / past), str(data))

    lab.understudy("restart")
    lab.understudy("export", tmp_path / "export", "--snapshot", taken[1])
    exported = tmp_path / "export" / data.relative_to("/")
    assert [(each.name, each.read_bytes()[5000]) for each in exported.iterdir()] == [("table", 2)]
    assert "has no snapshot" in lab.understudy("export", tmp_path / "none", "--snapshot", "x",
                                               check=False).stderr


def test_a_full_volume_keeps_its_snapshot_and_has_room_again_once_that_is_dropped(group):
    lab, ask = group
    ask("save('large', b'x' * (40 << 20))")
    name = take(lab)
    ask("os.remove('large')")
    wait_for(lambda: "snapshots hold 40.0 MiB" in lab.understudy("status", check=False).stdout,
             "the space to show", PATIENCE)
    assert ask("fill('second')")[1] < 24 << 20
    ask(f"(held := os.open('.snapshots/{name}/large', os.O_RDONLY))")
    lab.understudy("snapshot drop", name)
    assert lab.understudy("snapshot drop", name, check=False).returncode == 1
    assert ask("os.path.exists('.snapshots'), os.read(held, 50 << 20).count(b'x')") \
        == (False, 40 << 20)
    ask("os.close(held)")
    wait_for(lambda: listing(lab)["bytes"] == 0, "its blocks to be freed", PATIENCE)
    assert ask("fill('second')")[1] > 50 << 20


def test_a_file_that_was_once_copied_can_be_saved_over_on_a_full_volume(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data], set=['volume_limit = "256MiB"'])
    lab.understudy("exec", "--", "sh", "-ec", "yes | head -c 200M > kept; cp kept copy; rm copy; "
                   "! yes > filler; yes | head -c 200M > kept", input="", timeout=PATIENCE)


def test_a_block_that_rotted_everywhere_and_was_then_cloned_gives_eio(start_lab, data):
    (data / "old").write_bytes(content := os.urandom(8192))
    lab = start_lab(EVALUATOR, data=[data])
    wait_for(lambda: all(replica(lab, name).get("scrub", {}).get("last_pass") for name in "abc"),
             "a scrub", PATIENCE)
    for name in "abc":
        with open(lab.machine(name).state_folder / "volume/files", "r+b") as file:
            file.seek(file.read().index(content[4096:]))
            file.write(b"rot!")
    with lab.connect(7000, timeout=PATIENCE) as session:
        evaluate(session, f"exec({HELPERS!r})")
        clone = f"fcntl.ioctl(open('new', 'w'), {FICLONE}, os.open('old', os.O_RDONLY))"
        assert evaluate(session, f"{clone} or error(read, 'new')") == str(errno.EIO)
        for name in "old", "new", "new":
            assert evaluate(session, f"error(read, '{name}')") == str(errno.EIO)


def test_a_schedule_keeps_only_its_latest_ones_and_outlasts_a_restart(group):
    lab, _ = group
    for bad in (["often", "--keep", 1], ["1s", "--keep", 0], ["1s", "--keep", 2000]):
        assert lab.understudy("snapshot schedule", "--every", *bad, check=False).returncode != 0
    own = take(lab)
    lab.understudy("snapshot schedule", "--every", "1s", "--keep", 2)
    lab.understudy("restart")
    oldest = wait_for(lambda: len(found := names(lab)) == 3 and found[1], "two more", PATIENCE)
    wait_for(lambda: oldest not in names(lab), "the oldest to go", PATIENCE)
    lab.understudy("snapshot unschedule", "--every", "1s")
    assert [each["kept_by"] for each in listing(lab)["snapshots"]] == [[0]] * 3
    assert names(lab)[0] == own


def test_clones_take_no_room_and_are_of_one_moment_beside_a_writer(group):
    lab, ask = group
    last = (40 << 20) - 8
    ask(f"save('large', bytes(8) + os.urandom({last} - 8) + bytes(8))")
    ask("(large := os.open('large', os.O_RDWR)), (going := True)")
    # The end never has a higher count than the start.
    ask("threading.Thread(target=lambda: all(going and os.pwrite(large, count.to_bytes(8), at) "
        f"for count in range(1, 1 << 60) for at in (0, {last}))).start()")
    ask(f"fcntl.ioctl(os.open('clone', os.O_CREAT | os.O_WRONLY), {FICLONE}, large)")
    ask("(going := False)")
    start, end = ask("[int.from_bytes(read('clone')[at:][:8]) for at in (0, -8)]")
    assert start - end in (0, 1)
    assert ask("int.from_bytes(os.pread(large, 8, 0))") > start
    lab.understudy("exec", "--", "sh", "-ec", "cp clone second; cat clone > third", input="")
    rebuild_the_primary(lab)
    ask("os.remove('clone')")
    assert ask("read('second')[8:-8] == read('third')[8:-8] == read('large')[8:-8]")
