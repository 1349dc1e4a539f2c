"""The ways past a system call, or a computation, that does not end."""

import os
import subprocess
from pathlib import Path

import pytest
from evaluator import evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.recovery import replica

# With the argument "fork", each client has a process. In stall(), each of 1,024 messages is
# announced to every interest in a socket, all within one call. That takes about a minute.
SOURCE = """
import ctypes, os, select, socket, struct, sys
libc = ctypes.CDLL(None)
def write(name):
    with open(name, "w") as file:
        return file.write(name)
def stall():
    (near, far), sets = socket.socketpair(), [select.epoll() for _ in range(2400)]
    for copy in [os.dup(far.fileno()) for _ in sets]:
        for each in sets:
            each.register(copy, select.EPOLLIN)
    piece = (ctypes.c_size_t * 2)(id(0), 1)
    header = struct.pack("16xPN32x", ctypes.addressof(piece), 1)
    libc.sendmmsg(near.fileno(), ctypes.create_string_buffer(header * 1024), 1024, 0)
listener = socket.create_server(("", 7000))
while True:
    with listener.accept()[0] as client:
        if "fork" not in sys.argv or os.fork() == 0:
            for line in client.makefile():
                client.sendall(f"{eval(line)}\\n".encode())
            os._exit(0)
"""
SERVER = ["/usr/bin/python3", "-c", SOURCE]


def connect(lab):
    return lab.connect(7000, timeout=120)


@pytest.mark.slow
def test_a_worker_whose_call_does_not_return_is_killed(start_lab, data):
    lab = start_lab([*SERVER, "fork"], data=data, set=['computation_limit = "5s"'])
    with connect(lab) as bystander, connect(lab) as guilty:
        pid = evaluate(bystander, "os.getpid()")
        guilty.sendall(b"stall()\n")
        assert guilty.recv(1) == b""
        assert evaluate(bystander, "os.getpid()") == pid
    wait_for(lambda: "was in one system call" in str(replica(lab, "a")["server"]["last_kill"]),
             "the reason")


@pytest.mark.slow
def test_a_forced_restart_gets_past_a_call_that_does_not_return(start_lab, data):
    lab = start_lab(SERVER, data=data)
    with connect(lab) as guilty:
        evaluate(guilty, "write('answered')")
        guilty.sendall(b"stall()\n")
        wait_for(lambda: all(replica(lab, name)["server"]["stuck"] for name in "abc"), "it", 120)
        lab.understudy("restart", "--force", "--timeout", 60)
    with connect(lab) as connection:
        assert evaluate(connection, "open('answered').read()") == "answered"
    assert "did not return" in replica(lab, lab.primary())["server"]["last_kill"]


@pytest.mark.parametrize("endless", [
    pytest.param("sum(range(1 << 62))", id="computation"),
    pytest.param("stall()", id="call", marks=pytest.mark.slow)])
def test_an_export_gets_past_what_does_not_end(start_lab, data, tmp_path, endless):
    lab = start_lab(SERVER, data=data)
    with connect(lab) as guilty:
        evaluate(guilty, "write('answered')")
        guilty.sendall(endless.encode() + b"\n")
        wait_for(lambda: all(replica(lab, name)["server"]["stuck"] for name in "abc"), "it", 120)
        lab.crash("a", "b", "c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "fast.so",
                    Path(__file__).with_name("fast_clock.c")], check=True)
    export = subprocess.run(
        [UNDERSTUDY, "export", tmp_path / "out", "--state", lab.machine("a").state_folder],
        env={**os.environ, "LD_PRELOAD": tmp_path / "fast.so"}, capture_output=True, text=True)
    assert export.returncode == 0 and "is killed in log entry" in export.stderr, export.stderr
    assert (tmp_path / "out" / data.relative_to("/") / "answered").read_text() == "answered"
