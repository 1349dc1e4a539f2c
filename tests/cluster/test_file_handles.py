"""A handle names its file for as long as the group has that file, and never names another."""

import os

import pytest
from evaluator import SOURCE, evaluate
from harness.lab import wait_for
from operating import editing

CALLS = """
import ctypes, errno, os
from pathlib import Path
libc = ctypes.CDLL(None, use_errno=True)
def handle(path):
    buffer = ctypes.create_string_buffer(b"\\x80", 136)
    assert libc.name_to_handle_at(-100, path.encode(), buffer, (ctypes.c_int * 1)(), 0) == 0
    return buffer.raw.hex()
def made(path):
    Path(path).write_text(path)
    return handle(path)
def opened(handle):
    file = libc.open_by_handle_at(-100, bytes.fromhex(handle), os.O_RDONLY)
    if file < 0:
        return errno.errorcode[ctypes.get_errno()]
    try:
        return os.read(file, 100).decode()
    except IsADirectoryError:
        return "a folder"
    finally:
        os.close(file)
"""
NAMES = [f"imported{number}" for number in range(20)]

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="handles need CAP_DAC_READ_SEARCH")


@pytest.fixture
def lab(start_lab, data, tmp_path):
    """Imported files have one time of birth, so that cannot tell them apart."""
    for name in NAMES:
        (data / name).write_text(name)
    (tmp_path / "other").mkdir()
    return start_lab(["/usr/bin/python3", "-c", f"{CALLS}os.chdir('{data}'){SOURCE}"],
                     data=[data, tmp_path / "other"], set=["show_snapshots = true"])


def ask(lab, function, *arguments):
    def answers():
        try:
            with lab.connect(7000, timeout=60) as connection:
                return [evaluate(connection, f"{function}({each!r})") for each in arguments]
        except ConnectionRefusedError:
            return None

    return wait_for(answers, "the server", timeout=60)


def form_again(lab, *options):
    lab.wipe("a", "b", "c")
    lab.crash("g1")
    lab.start()
    lab.understudy("init", *options)
    lab.wait_ready()


def test_handles_outlast_a_restart_unless_their_folder_leaves(lab, data, tmp_path):
    handles = ask(lab, "handle", NAMES[0], ".", str(tmp_path / "other"))
    assert ask(lab, "opened", *handles) == [NAMES[0], "a folder", "a folder"]
    with editing(lab) as config:
        config["group"][0]["data"] = [str(data)]
    lab.understudy("restart")
    assert ask(lab, "opened", *handles) == [NAMES[0], "a folder", "ESTALE"]


def test_an_image_keeps_handles_and_a_reused_number_is_stale(lab, tmp_path):
    handles = ask(lab, "handle", *NAMES)
    lab.understudy("export", tmp_path / "image", "--image")
    # Files that the runtime makes take numbers too, so only some of these come up again.
    later = [f"later{number}" for number in range(500)]
    lost = ask(lab, "made", *later)
    numbers = set(ask(lab, "(lambda path: os.stat(path).st_ino)", *later))

    form_again(lab, "--image", tmp_path / "image", "--keep-file-handles")
    assert ask(lab, "opened", *handles) == NAMES
    assert ask(lab, "handle", *NAMES) == handles
    assert ask(lab, "opened", *ask(lab, "made", *later)) == later
    assert numbers & set(ask(lab, "(lambda path: os.stat(path).st_ino)", *later))
    assert set(ask(lab, "opened", *lost)) == {"ESTALE"}


def test_each_restore_ends_the_handles_of_files_and_keeps_those_of_folders(lab, tmp_path):
    handles = ask(lab, "handle", ".", NAMES[0])
    lab.understudy("export", tmp_path / "image", "--image")
    for _ in range(2):
        form_again(lab, "--image", tmp_path / "image")
        handles += ask(lab, "handle", NAMES[0])
    assert ask(lab, "opened", *handles) == ["a folder", "ESTALE", "ESTALE", NAMES[0]]
    lab.understudy("export", tmp_path / "last", "--image")
    form_again(lab, "--image", tmp_path / "last", "--keep-file-handles")
    assert ask(lab, "opened", *handles) == ["a folder", "ESTALE", "ESTALE", NAMES[0]]


def test_an_image_keeps_places_in_listings_and_no_handle_in_a_snapshot(lab, tmp_path):
    def handle_in_new_snapshot():
        name = lab.understudy("snapshot take").stdout.strip()
        return ask(lab, "handle", f".snapshots/{name}/{NAMES[0]}")

    old, listing = handle_in_new_snapshot(), ask(lab, "os.listdir", ".")
    lab.understudy("export", tmp_path / "image", "--image")
    form_again(lab, "--image", tmp_path / "image", "--keep-file-handles")
    assert ask(lab, "opened", *old, *handle_in_new_snapshot()) == ["ESTALE", NAMES[0]]
    assert ask(lab, "os.listdir", ".") == listing


def test_trust_ends_the_handles_of_files_and_keeps_those_of_folders(lab):
    handles = ask(lab, "handle", ".", NAMES[0])
    lab.wipe(*lab.backups())
    lab.crash("a", "b", "c", "g1")
    lab.start()
    lab.understudy("trust", "--accept-data-loss", timeout=120)
    lab.wait_ready()
    handles += ask(lab, "handle", NAMES[0])
    assert ask(lab, "opened", *handles) == ["a folder", "ESTALE", NAMES[0]]


def test_a_group_that_imports_the_same_files_knows_no_old_handle(lab):
    handles = ask(lab, "handle", *NAMES)
    form_again(lab)
    assert set(ask(lab, "opened", *handles)) == {"ESTALE"}
    assert not set(ask(lab, "handle", *NAMES)) & set(handles)
    assert set(ask(lab, "opened", *handles)) == {"ESTALE"}


def test_scratch_folders_of_one_age_do_not_share_handles_after_a_restore(lab, tmp_path):
    """The server's copy of a host's folder is made when it first looks."""
    def folders(name):
        paths = [tmp_path / f"unpacked/{name}{number}" for number in range(500)]
        for path in paths:
            path.mkdir(parents=True)
            os.utime(path, (1, 1))
        return map(str, paths)

    first, second = folders("first"), folders("second")
    ask(lab, "handle", ".")
    lab.understudy("export", tmp_path / "image", "--image")
    lab.understudy("restart")
    lost = ask(lab, "handle", *first)
    form_again(lab, "--image", tmp_path / "image")
    assert not set(ask(lab, "handle", *second)) & set(lost)
