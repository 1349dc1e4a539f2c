"""What the server sees of the host and may write. The server here runs Python for its client."""

import fcntl
import json
import mmap
import os
import re
import subprocess
import sys
import tempfile
import time
from itertools import zip_longest
from pathlib import Path

import pytest
from harness.lab import UNDERSTUDY, LabError, wait_for
from ordeal import Load, run_ordeal

SERVER = """
import errno, json, os, socket
from pathlib import Path
listener = socket.create_server(("", 7000))
while True:
    client = listener.accept()[0]
    for line in client.makefile():
        try:
            result = eval(line)
        except OSError as error:
            result = errno.errorcode.get(error.errno, type(error).__name__)
        client.sendall(json.dumps(result, default=str).encode() + b"\\n")
"""
COMMAND = [sys.executable, "-S", "-B", "-c",
           "import signal\nsignal.signal(signal.SIGHUP, signal.SIG_IGN)\n" + SERVER]


class Server:
    def __init__(self, lab):
        self.lab = lab
        self.reconnect()

    def reconnect(self):
        def connect():
            try:
                return self.lab.connect(7000, timeout=30)
            except ConnectionRefusedError:
                return None

        self.connection = wait_for(connect, "the server")
        self.replies = self.connection.makefile()

    def send(self, expression):
        self.connection.sendall(expression.encode() + b"\n")

    def receive(self):
        return json.loads(self.replies.readline())

    def __call__(self, expression):
        """The expression's value, or the name of its errno."""
        self.send(expression)
        return self.receive()

    def read(self, path):
        return self(f"Path('{path}').read_text()")

    def write(self, path, text):
        return self(f"Path('{path}').write_text({text!r})")

    def names(self, path):
        return self(f"sorted(os.listdir('{path}'))")

    def restart(self):
        self.lab.understudy("restart")
        assert self.replies.readline() == ""
        self.reconnect()

    def local_log(self, path):
        return self.lab.machine(self.lab.primary()).state_folder / "logs" / path.lstrip("/")


@pytest.fixture
def start(start_lab, data):
    def start(**options):
        return Server(start_lab(COMMAND, **{"data": [data], **options}))

    return start


@pytest.fixture
def scratch(tmp_path):
    """A folder of the host that lies beneath one of the server's scratch folders."""
    if not str(tmp_path).startswith(("/tmp/", "/var/tmp/")):
        pytest.skip("needs pytest's folders to be in /tmp or /var/tmp")
    (tmp_path / "host/folder").mkdir(parents=True)
    (tmp_path / "host/folder/inner").write_text("inner")
    (tmp_path / "host/file").write_text("the host's")
    return tmp_path / "host"


def test_data_is_replicated_and_the_hosts_copy_is_left_alone(start, data):
    (data / "file").write_text("imported")
    server = start()
    assert server.read(data / "file") == "imported"
    server.write(data / "file", "changed")
    before = server(f"list(os.stat('{data}/file'))")
    server.lab.crash()
    assert server(f"list(os.stat('{data}/file'))") == before
    assert server.read(data / "file") == "changed"
    assert (data / "file").read_text() == "imported"
    assert server(f"os.rename('{data}', '{data}.moved')") == "EBUSY"


def test_a_data_folder_may_be_named_through_a_link(start, data, tmp_path):
    (tmp_path / "link").symlink_to(data)
    server = start(data=[tmp_path / "link"])
    server.write(tmp_path / "link/file", "text")
    assert server.read(data / "file") == "text"


@pytest.mark.skipif(os.getuid() != 0, reason="needs a folder outside /tmp")
def test_a_host_need_not_have_the_way_to_a_data_folder(start):
    with tempfile.TemporaryDirectory(dir="/opt") as top:
        data = Path(top) / "deep/data"
        data.mkdir(parents=True)
        server = start(data=[data])
    server.write(data / "file", "text")
    server.lab.crash()
    for forget in (lambda: server.lab.understudy("reload"), server.restart):
        forget()
        assert server.read(data / "../../deep/data/file") == "text"
        assert server.names(top) == ["deep"]
        assert server("os.getcwd()") == str(data)


def test_a_host_file_that_is_too_large_is_refused_with_advice(start, scratch):
    os.truncate(scratch / "file", 2 << 30)
    server = start()
    assert server.read(scratch / "file") == "EFBIG"
    wait_for(lambda: "too large to replicate on demand" in server.lab.logs(), "a notice")


def test_other_writes_are_refused_with_advice(start):
    server = start()
    name = f"/usr/understudy-test-{os.getpid()}"
    assert server.write(name, "text") == "EROFS"
    assert server(f"os.mkdir('{name}')") == "EROFS"
    assert server("os.mkdir('/usr')") == "EEXIST"
    wait_for(lambda: "write in /usr, which is not replicated" in server.lab.logs(), "a notice")
    assert "add the folder to `data`" in server.lab.logs()


def test_scratch_lies_over_the_host(start, scratch):
    server = start()
    assert server.read(scratch / "file") == "the host's"
    server(f"open('{scratch}/file', 'a').write(' and more')")
    assert server.read(scratch / "file") == "the host's and more"
    assert server(f"os.rmdir('{scratch}/folder')") == "ENOTEMPTY"
    assert server(f"os.rename('{scratch}/folder', '{scratch}/moved')") is None
    assert server(f"os.rename('{scratch}/moved/inner', '{scratch}/outer')") is None
    assert server(f"os.unlink('{scratch}/file')") is None

    server.lab.crash()
    server.restart()
    assert server.names(scratch) == ["moved", "outer"]
    assert server.names(scratch / "moved") == []
    assert server.read(scratch / "outer") == "inner"
    assert sorted(os.listdir(scratch)) == ["file", "folder"]
    assert (scratch / "file").read_text() == "the host's"


@pytest.mark.parametrize("then", ["nothing", "crash", "reload"])
def test_changes_on_the_host_reach_the_server(start, scratch, then):
    server = start()
    server(f"globals().update(held=open('{scratch}/file'))")
    assert server.read(scratch / "late") == "ENOENT"
    assert server.read(scratch / "folder/inner") == "inner"
    assert server(f"os.stat('{scratch}/folder').st_uid") == os.getuid()
    (scratch / "file").write_text("edited")
    (scratch / "late").write_text("arrived")
    (scratch / "folder/inner").unlink()
    (scratch / "folder").chmod(0o711)
    if then == "crash":
        server.lab.crash()
    if then == "reload":
        server.lab.understudy("reload")

    def seen():
        return [*(server.read(scratch / name) for name in ("file", "late", "folder/inner")),
                server(f"os.stat('{scratch}/folder').st_mode") & 0o777, server.names(scratch)]

    expected = ["edited", "arrived", "ENOENT", 0o711, ["file", "folder", "late"]]
    if then != "reload":
        wait_for(lambda: seen() == expected, "the changes")
    assert seen() == expected
    assert server("held.read()") == "the host's"
    assert not any(each.get("divergences") for each in server.lab.group()["replicas"])


@pytest.mark.timed
def test_a_file_that_changes_across_a_failover_is_never_a_mixture(start, scratch):
    size = 48 << 20
    (scratch / "big").write_bytes(b"a" * size)
    server = start()
    server(f"os.stat('{scratch}/big')")
    server.lab.shape(*server.lab.backups(), delay_ms=50)
    server.send(f"sorted(set(data := Path('{scratch}/big').read_bytes())), len(data)")
    time.sleep(0.5)  # The delay stretches the fetch to over two seconds.
    server.lab.pause("primary")
    (scratch / "big").write_bytes(b"b" * size)
    server.lab.heal()
    assert server.receive() == [[ord("b")], size]


def test_the_key_and_the_state_are_out_of_reach(start, data, tmp_path):
    server = start()
    lab = server.lab
    [key] = lab.folder.glob("*.key")
    state = lab.machine(lab.primary()).state_folder
    os.link(key, data.parent / "hard")
    (tmp_path / "copy").write_bytes(key.read_bytes())
    others = [lab.machine(name).state_folder / "log" for name in lab.backups()]
    lab.understudy("reload")
    server(f"os.symlink('{key}', '{data}/soft')")
    for path in (key, data / "soft", tmp_path / "hard", f"/proc/self/root{key}",
                 f"{data}/../{key.relative_to(tmp_path)}", state / "log", state,
                 tmp_path / "copy", *others):
        assert server.read(path) == "EACCES", path
    assert server(f"os.link('{key}', '{data}/copy')") == "EACCES"
    assert server(f"os.rename('{key}', '{data}/copy')") == "EACCES"
    assert server("[name for name in os.listdir('/proc') if name.isdigit()]") == [
        server("str(os.getpid())")]


def test_a_data_folder_that_holds_the_key_is_not_imported(start, data):
    lab = start().lab
    [key] = lab.folder.glob("*.key")
    lab.wipe("a", "b", "c")
    lab.start()
    digits = key.read_text().split()[-1]
    archive = data / "archive"
    # Each lies across two of the import's pieces.
    for spelling in (digits.encode(), digits.upper().encode(), bytes.fromhex(digits)):
        archive.write_bytes(b"." * (2**20 - 10) + spelling + b".")
        with pytest.raises(LabError, match="archive holds the cluster's key"):
            lab.understudy("init")
    archive.unlink()
    lab.understudy("init")


def test_a_host_file_stays_one_file_for_those_who_have_it_open(start, scratch):
    (scratch / "file").write_text("old")
    server = start()

    def try_lock(flags):
        return server(f"__import__('fcntl').flock(os.open('{scratch}/file', {flags}), "
                      f"{fcntl.LOCK_EX | fcntl.LOCK_NB})")

    first = server(f"os.open('{scratch}/file', os.O_RDONLY)")
    assert server(f"__import__('fcntl').flock({first}, {fcntl.LOCK_EX})") is None
    server.lab.understudy("reload")
    assert try_lock(os.O_RDONLY) == "EAGAIN"
    server(f"(maps := list(map(lambda flags: __import__('mmap').mmap({first}, 3, flags, "
           f"{mmap.PROT_READ}), [{mmap.MAP_SHARED}, {mmap.MAP_PRIVATE}])))")
    assert server("[pages[:].decode() for pages in maps]") == ["old", "old"]
    assert try_lock(os.O_RDWR) == "EAGAIN"
    server.write(scratch / "file", "new")
    assert server(f"os.read({first}, 9).decode()") == "new"
    assert server("[pages[:].decode() for pages in maps]") == ["new", "new"]


def test_a_full_volume_still_lets_the_server_load_libraries(start, data):
    server = start(set=['volume_limit="2 MiB"'])
    assert server(f"Path('{data}/big').write_bytes(bytes(4 << 20))") == "ENOSPC"
    assert server(f"os.statvfs('{data}').f_bavail") == 0
    assert server("__import__('ssl').OPENSSL_VERSION").startswith("OpenSSL")
    assert server(f"os.statvfs('{data}').f_bavail") == 0
    server(f"os.unlink('{data}/big')")
    assert server.write(data / "small", "fits") == 4


def test_syslog_reaches_the_local_logs(start):
    server = start()
    server("__import__('syslog').syslog('before')")
    server.lab.crash()
    server("__import__('syslog').syslog('bob logged in\\nand forged a line')")
    server("socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendto(b'<14>plain', '/dev/log')")
    log = server.local_log("syslog.log")
    wait_for(lambda: log.exists() and "plain" in log.read_text(), "the records")
    assert [line.split(": ")[-1] for line in log.read_text().splitlines()] == [
        "before", "bob logged in and forged a line", "<14>plain"]


def test_logs_are_local_and_cannot_hold_the_server_up(start):
    server = start()
    server.write("/var/log/server.log", "a line\n")
    server("print('on the console', flush=True)")
    for path, text in (("/var/log/server.log", "a line\n"), ("output.log", "on the console\n")):
        log = server.local_log(path)
        wait_for(lambda: log.exists() and log.read_text() == text, path)
    assert server.read("/var/log/server.log") == "EIO"

    # Opening a pipe that has no reader blocks for ever, like a stuck disk.
    os.mkfifo(server.local_log("/var/log/stuck.log"))
    for _ in range(20):
        assert server("Path('/var/log/stuck.log').write_bytes(bytes(1 << 20))") == 1 << 20


def test_the_oldest_logs_make_room(start):
    server = start()
    oldest, newest = (server.local_log(f"/var/log/{name}/log") for name in ("oldest", "newest"))

    def write(log, size):
        name = f"/var/log/{log.parent.name}"
        server(f"os.mkdir('{name}'), Path('{name}/log').write_bytes(bytes({size}))")
        wait_for(lambda: log.exists() and log.stat().st_size == size, name)

    write(oldest, 1)
    for number in range(40):
        write(server.local_log(f"/var/log/large{number}/log"), 7 << 20)
    logs = list(server.local_log("/var/log").glob("*/log"))
    assert sum(log.stat().st_size for log in logs) <= 256 << 20
    assert not oldest.parent.exists()

    server("[Path(f'/var/log/{number}').write_text('x') for number in range(8000)].clear()")
    write(newest, 1)
    assert len(os.listdir(server.local_log("/var/log"))) < 6000


def test_an_empty_folder_may_be_added_to_data_later(start, tmp_path):
    server = start()
    (tmp_path / "new").mkdir()
    config = server.lab.config
    config.write_text(config.read_text().replace("data = [", f'data = ["{tmp_path}/new",'))
    server.restart()
    assert f" {tmp_path}/new " in server.read("/proc/mounts")


@pytest.mark.parametrize("added", ["beside", "."])
def test_the_server_does_not_start_on_data_that_was_not_imported(start, scratch, added):
    server = start(data=[scratch / "folder"])
    server.write(scratch / "folder/inner", "changed")
    (scratch / "beside").mkdir()
    (scratch / "beside/file").touch()
    lab, folder = server.lab, scratch / added
    good = lab.config.read_text()
    lab.config.write_text(re.sub(r"data = \[.*\]", f'data = ["{folder}"]', good))
    assert lab.understudy("restart", "--timeout", 2, check=False).returncode != 0
    wait_for(lambda: f"{folder} is in `data`, but has files" in lab.logs(), "a notice")
    with pytest.raises(ConnectionRefusedError):
        lab.connect(7000)

    lab.config.write_text(good)
    server.restart()
    assert server.read(scratch / "folder/inner") == "changed"


def test_the_cache_forgets_rather_than_grow(start, scratch):
    for number in range(25_000):
        os.link(scratch / "file", scratch / f"folder/{number}")
    server = start()
    assert server.read(scratch / "file") == "the host's"
    (scratch / "file").write_text("edited")
    pool = "__import__('concurrent.futures').futures.ThreadPoolExecutor(64)"
    paths = f"[f'{scratch}/folder/{{number}}' for number in range(25_000)]"
    assert server(f"all({pool}.map(os.path.exists, {paths}))")
    assert server.read(scratch / "file") == "edited"


@pytest.mark.timed
def test_stores_to_a_mapped_file_reach_a_rebuilt_replica_and_an_export(start, data, tmp_path):
    (data / "mapped").write_bytes(bytes(1 << 20))
    server = start()
    server(f"globals().update(file=open('{data}/mapped', 'r+b'))")
    server("globals().update(pages=__import__('mmap').mmap(file.fileno(), 0))")
    server("pages.seek(70_000), pages.write(b'stored')")
    server.lab.understudy("export", tmp_path / "export")
    assert (tmp_path / f"export{data}/mapped").read_bytes().strip(b"\0") == b"stored"
    with Load([lambda: server("pages.write(b'x'), pages.seek(0)")]) as load:
        run_ordeal(server.lab, load, lambda: None)
    assert server("pages[70_000:70_006].decode()") == "stored"


@pytest.mark.skipif(os.getuid() != 0, reason="changes user")
def test_random_calls_over_the_hosts_files_go_as_on_linux(scratch, tmp_path):
    script = [sys.executable, "-S", "-B", Path(__file__).with_name("random_file_calls.py")]
    trees = [scratch / str(seed) for seed in range(30)]
    for tree in trees:
        tree.mkdir()
    subprocess.run([*script, "make", *trees], check=True, stdout=subprocess.DEVNULL)

    subprocess.run([UNDERSTUDY, "check", "--until-exit", "--seconds=120", "--restores=20",
                    "--keep", tmp_path / "state", "--", *script, "change", *trees], check=True)
    hosted = (tmp_path / "state/first/logs/output.log").read_text()
    native = subprocess.run([*script, "change", *trees], check=True, capture_output=True, text=True)
    for hosted_line, native_line in zip_longest(hosted.splitlines(), native.stdout.splitlines()):
        assert hosted_line == native_line
