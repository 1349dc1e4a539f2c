"""Host files that are replaced, change, or cannot be read for a while."""

import fcntl
import mmap
import os
import shutil
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import test_files
import test_recovery_disks
from harness.lab import wait_for

start, scratch = test_files.start, test_files.scratch


def try_lock(server, descriptor):
    return server(f"__import__('fcntl').flock({descriptor}, {fcntl.LOCK_EX | fcntl.LOCK_NB})")


def test_a_replaced_host_file_is_another_file(start, scratch):
    paths = [scratch / "file", scratch / "folder/inner"]
    for path in paths:
        path.write_text("old")
    server = start()
    old = [server(f"os.open('{path}', os.O_RDONLY)") for path in paths]
    server(f"(maps := [__import__('mmap').mmap(fd, 0, prot={mmap.PROT_READ}) for fd in {old}])")
    assert try_lock(server, old[0]) is None
    (scratch / "new").write_text("new")
    (scratch / "link").symlink_to("elsewhere")
    os.rename(scratch / "new", paths[0])
    os.rename(scratch / "link", paths[1])
    server.lab.understudy("reload")

    assert server(f"os.stat('{paths[0]}').st_ino != os.fstat({old[0]}).st_ino")
    assert try_lock(server, f"os.open('{paths[0]}', os.O_RDWR)") is None
    assert server(f"os.rename('{paths[1]}', '{paths[1]}.moved')") is None
    assert server(f"[os.read(fd, 9).decode() for fd in {old}]") == ["old", "old"]
    assert server("[pages[:].decode() for pages in maps]") == ["old", "old"]


def test_a_host_file_in_logs_has_one_lock(start, scratch):
    server = start(set=[f'logs = ["{scratch}"]'])
    reader = server(f"os.open('{scratch}/file', os.O_RDONLY)")
    assert try_lock(server, reader) is None
    writer = server(f"os.open('{scratch}/file', os.O_WRONLY | os.O_APPEND)")
    assert try_lock(server, writer) == "EAGAIN"
    assert server(f"os.read({reader}, 99).decode()") == "the host's"
    server(f"os.close({reader})")
    assert try_lock(server, writer) is None


@pytest.fixture
def faults(tmp_path):
    (tmp_path / "faults").mkdir()
    return tmp_path / "faults"


@pytest.fixture
def on_faulty_hosts(start, faults, scratch):
    library = faults / "library.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library,
                    Path(__file__).with_name("faulty_host.c")], check=True)
    server = start()
    server.lab.crash("a", "b", "c")
    server.lab.start(env=[f"LD_PRELOAD={library}", f"FAULTS={faults}"])
    server.lab.wait_ready()
    return server


def test_a_hosts_error_fails_one_call_and_is_forgotten(on_faulty_hosts, faults, scratch):
    server = on_faulty_hosts
    for call in ("opendir", "readdir", "getxattr"):
        folder = scratch / call
        folder.mkdir()
        (folder / "file").write_text("text")
        (faults / f"{call}.{call}").touch()
    server.lab.understudy("reload")
    for call in ("opendir", "readdir", "getxattr"):
        assert server.names(scratch / call) == "EIO", call
        assert server(f"os.rmdir('{scratch}/{call}')") == "EIO", call
        (faults / f"{call}.{call}").unlink()
        assert server.names(scratch / call) == ["file"], call
        assert server.read(scratch / call / "file") == "text", call


@pytest.mark.parametrize("count", [70, 300])
def test_stuck_host_files_hold_up_no_others(on_faulty_hosts, faults, scratch, count):
    server = on_faulty_hosts
    for number in range(count):
        (scratch / f"folder/{number}").mkdir()
        (scratch / f"folder/{number}/stuck").touch()
    server.lab.understudy("reload")
    assert server(f"all(os.listdir(f'{scratch}/folder/{{n}}') for n in range({count}))")
    (faults / "stuck.hang").touch()
    server(f"(pool := __import__('concurrent.futures').futures.ThreadPoolExecutor({count}))")
    server(f"(looks := pool.map(os.path.exists, [f'{scratch}/folder/{{n}}/stuck' "
           f"for n in range({count})]))")
    try:
        time.sleep((count - 70) / 40)  # Until the primary has taken them all up.
        assert server.read(scratch / "file") == "the host's"
    finally:
        (faults / "stuck.hang").unlink()
    assert server("all(looks)")


@pytest.mark.timed
def test_a_file_that_hangs_on_the_primary_is_read_elsewhere(on_faulty_hosts, faults, scratch):
    server = on_faulty_hosts
    lab = server.lab
    for backup in lab.backups():
        lab.crash(backup)
        lab.start(backup)
        lab.wait_ready()
    primary = lab.primary()
    (faults / "inner.hang").touch()
    with ThreadPoolExecutor() as pool:
        read = pool.submit(server.read, scratch / "folder/inner")
        try:
            assert read.result(timeout=20) == "inner"
            wait_for(lambda: f"{primary}: a file on its host" in lab.group()["why"], "the reason")
        finally:
            (faults / "inner.hang").unlink()
    lab.wait_ready()


def test_a_file_that_hangs_everywhere_shows_and_moves_nothing(on_faulty_hosts, faults, scratch):
    server = on_faulty_hosts
    lab = server.lab
    (faults / "inner.hang").touch()
    with ThreadPoolExecutor() as pool:
        read = pool.submit(server.read, scratch / "folder/inner")
        try:
            wait_for(lambda: "a file on its host" in lab.group()["why"], "status to say so")
            committed = lab.group()["replicas"][0]["committed"]
            wait_for(lambda: lab.group()["replicas"][0]["committed"] > committed + 3, "heartbeats")
            assert lab.understudy("status", check=False).returncode == 2
        finally:
            (faults / "inner.hang").unlink()
        assert read.result() == "inner"
    assert "a file on its host" not in lab.understudy("history").stdout


def test_changes_show_while_a_remembered_name_hangs(on_faulty_hosts, faults, scratch):
    server = on_faulty_hosts
    assert server.read(scratch / "folder/inner") == "inner"
    assert server.read(scratch / "file") == "the host's"
    (faults / "inner.hang").touch()
    try:
        for text in ("edited", "edited again"):
            (scratch / "file").write_text(text)
            wait_for(lambda: server.read(scratch / "file") == text, text)
    finally:
        (faults / "inner.hang").unlink()


@pytest.mark.skipif(os.getuid() != 0, reason="changes user")
@pytest.mark.parametrize("above", ["/opt", "/var/tmp"])
def test_an_open_host_folder_follows_the_hosts_permissions(start, above):
    with tempfile.TemporaryDirectory(dir=above) as top:
        os.chmod(top, 0o755)
        Path(top, "file").write_text("private")
        server = start()
        server(f"os.chdir('{top}'), os.seteuid(65534)")
        assert server.read("file") == "private"
        os.chmod(top, 0o700)
        server.lab.understudy("reload")
        assert server.read("file") == "EACCES"


def test_a_large_file_is_rechecked_after_a_refused_open(start, scratch):
    os.truncate(scratch / "file", 1 << 20)
    server = start()
    assert server(f"os.open('{scratch}/file', os.O_DIRECTORY)") == "ENOTDIR"
    os.truncate(scratch / "file", 2 << 20)
    wait_for(lambda: server(f"os.path.getsize('{scratch}/file')") == 2 << 20, "the change")


def test_a_folder_that_the_host_removes_goes_unless_the_server_has_used_it(start, scratch):
    for name in ("gone/deep", "used", "renamed", "listed"):
        (scratch / name).mkdir(parents=True)
    (scratch / "used/file").touch()
    server = start()
    server(f"os.stat('{scratch}/gone/deep'), os.stat('{scratch}/listed')")
    server(f"os.rename('{scratch}/renamed', '{scratch}/mine')")
    server.write(scratch / "used/own", "the server's")
    for name in ("gone", "used", "renamed", "listed"):
        shutil.rmtree(scratch / name)
    wait_for(lambda: server(f"os.stat('{scratch}/gone')") == "ENOENT", "the removal")
    wait_for(lambda: server.names(scratch) == ["file", "folder", "mine", "used"], "the listing")
    assert server.read(scratch / "used/own") == "the server's"


@pytest.mark.skipif(os.getuid() != 0, reason="needs a folder outside /tmp")
def test_the_way_to_a_mount_follows_the_hosts_permissions(start):
    with tempfile.TemporaryDirectory(dir="/opt") as top:
        folders = [Path(top) / "site", Path(top) / "logs"]
        (folders[0] / "share").mkdir(parents=True)
        folders[1].mkdir()
        server = start(data=[folders[0] / "share"], set=[f'logs = ["{folders[1]}"]'])
        for folder in folders:
            assert server(f"os.stat('{folder}').st_mode") & 0o777 != 0o710
            folder.chmod(0o710)
        for folder in folders:
            wait_for(lambda: server(f"os.stat('{folder}').st_mode") & 0o777 == 0o710, folder.name)


def test_a_deep_host_file_is_found(start, scratch):
    path = scratch.joinpath(*["d" * 40] * 60, "file")
    path.parent.mkdir(parents=True)
    path.write_bytes(bytes(1 << 20))
    assert start()(f"len(Path('{path}').read_bytes())") == 1 << 20


def test_an_open_host_file_can_be_changed_through_its_descriptor(start, scratch):
    server = start()
    file = server(f"os.open('{scratch}/file', os.O_RDONLY)")
    assert server(f"os.fchmod({file}, 0o604), os.utime({file}, (1, 2))") == [None, None]
    for status in (f"os.stat('{scratch}/file')", f"os.fstat({file})"):
        assert server(f"{status}.st_mode & 0o777, {status}.st_mtime") == [0o604, 2]


def test_a_growing_host_file_can_be_read(start, scratch):
    (scratch / "file").write_bytes(b"x" * (8 << 20))
    server = start()
    done = threading.Event()

    def append():
        with open(scratch / "file", "ab", 0) as file:
            while not done.wait(0.0005):
                file.write(b"x")

    appender = threading.Thread(target=append)
    appender.start()
    try:
        assert server(f"(got := Path('{scratch}/file').read_bytes()).strip(b'x').decode()") == ""
        assert server("len(got)") >= 8 << 20
    finally:
        done.set()
        appender.join()


def test_a_key_far_into_a_host_file_is_refused_as_any_other(start, scratch):
    server = start()
    [key] = server.lab.folder.glob("*.key")
    (scratch / "file").write_bytes(bytes(1 << 20) + key.read_bytes())
    assert server.read(scratch / "file") == "EACCES"


@pytest.mark.skipif(os.getuid() != 0, reason="mounts disks")
def test_host_files_do_not_fill_the_disks(start, scratch, request):
    os.truncate(scratch / "file", 16 << 20)
    for number in range(12):
        os.link(scratch / "file", scratch / f"folder/{number}")
    server = start()
    states = [node.state_folder for node in server.lab.nodes()]
    request.addfinalizer(
        lambda: server.lab.run("umount", "--lazy", *states, on="router", check=False))
    for name in "abc":
        test_recovery_disks.give_disk_in_memory(server.lab, name, "400M")
    wait_for(lambda: server("os.statvfs('.').f_blocks") * 4096 < 200 << 20, "the room to shrink")
    paths = f"[f'{scratch}/folder/{{number}}' for number in range(12)]"
    assert server(f"[len(Path(path).read_bytes()) for path in {paths}]") == [16 << 20] * 12
    assert server(f"len([open(path) for path in {paths}])") == "ENOSPC"
    wait_for(lambda: "no room for the host's file" in server.lab.logs(), "a notice")
