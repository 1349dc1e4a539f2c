"""Host files that are replaced, change, or cannot be read for a while."""

import fcntl
import mmap
import os

import test_files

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
