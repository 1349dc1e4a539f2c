"""The lab itself. Most tests use a bare server, so that nothing hides a fault from the client."""

import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest
from harness.lab import UNDERSTUDY, Lab, LabError, wait_for
from harness.servers import redis


def ping(connection):
    """Returns the round trip in seconds."""
    start = time.monotonic()
    connection.sendall(b"PING\r\n")
    assert connection.recv(100) == b"+PONG\r\n"
    return time.monotonic() - start


def assert_silent(connection):
    connection.settimeout(0.5)
    with pytest.raises(TimeoutError):
        ping(connection)
    connection.settimeout(20)


def is_running(pid):
    try:
        return ") Z " not in Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return False


@pytest.fixture
def lab(start_lab, data):
    return start_lab(redis(data), bare=True)


def test_exec_tells_the_client_where_the_server_is(lab):
    script = 'redis-cli -h "$UNDERSTUDY_ADDRESS" ping; redis-cli -h server ping; exit 7'
    done = lab.run("sh", "-c", script, check=False)
    assert (done.stdout, done.returncode) == ("PONG\nPONG\n", 7)


def test_the_router_has_no_way_out(lab):
    routes = lab.run("ip", "route", on="router").stdout.splitlines()
    assert sorted(route.split()[0] for route in routes) == ["10.1.0.2", "198.18.0.1"]


def test_a_crash_is_silent_and_the_machine_returns_without_its_connections(lab):
    with lab.connect(6379) as connection:
        ping(connection)
        pid = lab.machine("a").pid
        assert lab.crash() == ["a"]
        assert not is_running(pid)
        assert_silent(connection)
        assert lab.start() == ["a"]
        lab.wait_ready()
        with pytest.raises(ConnectionResetError):
            connection.recv(100)


@pytest.mark.parametrize("link", [{}, {"source": "client", "to": "a"}, {"source": "a"}])
def test_a_cut_holds_traffic_until_it_heals(lab, link):
    with lab.connect(6379) as connection:
        lab.cut(**link)
        assert_silent(connection)
        lab.heal()
        assert connection.recv(100) == b"+PONG\r\n"


def test_a_one_way_cut_lets_the_other_direction_through(lab):
    with lab.connect(6379) as connection:
        lab.cut(source="a", to="client")
        connection.sendall(b"SET arrived yes\r\n")
        wait_for(lambda: "yes" in lab.run("redis-cli", "get", "arrived", on="a").stdout, "the SET")


def test_a_paused_server_answers_once_resumed(lab):
    with lab.connect(6379) as connection:
        lab.pause()
        assert_silent(connection)
        assert lab.resume() == ["a"]
        assert connection.recv(100) == b"+PONG\r\n"


def test_delay_applies_each_way(lab):
    with lab.connect(6379) as connection:
        lab.shape("client", delay_ms=100)
        assert ping(connection) >= 0.2
        lab.heal("client")
        assert min(ping(connection) for _ in range(10)) < 0.1


def test_loss_makes_the_client_retransmit(lab):
    with lab.connect(6379, timeout=60) as connection:
        lab.shape(source="client", loss_percent=10)
        for _ in range(150):
            ping(connection)
        assert "retrans:" in lab.run("ss", "-ti").stdout


def test_a_published_port_reaches_the_server_from_the_host(start_lab, data):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    lab = start_lab(redis(data, "--port", str(port)), publish=port)
    value = os.urandom(2_000_000).hex().encode()
    with socket.create_connection(("127.0.0.1", port), timeout=20) as connection:
        ping(connection)
        lab.crash()
        connection.sendall(b"*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\nQUIT\r\n" % (len(value), value))
        assert connection.makefile("rb").read() == b"$%d\r\n%s\r\n+OK\r\n" % (len(value), value)


def test_a_role_is_waited_for_through_an_election(start_lab, data):
    lab = start_lab(redis(data))
    [first] = lab.crash()
    assert lab.crash() != [first]


def test_down_leaves_nothing_behind(lab):
    stray = int(lab.run("sh", "-c", "setsid sleep 600 >/dev/null 2>&1 & echo $!").stdout)
    status = lab.status()["lab"]
    processes = [stray, status["supervisor"], lab.machine("a").pid]
    lab.down()
    wait_for(lambda: not any(map(is_running, processes)), "the processes to end", timeout=5)
    assert not lab.folder.exists()
    assert str(lab.folder) not in Path("/proc/mounts").read_text()


def test_a_lab_ends_with_its_owner(tmp_path, data):
    with Lab(tmp_path / "lab") as lab, subprocess.Popen(["sleep", "600"]) as owner:
        try:
            lab.command("up", "--bare", "--owner", owner.pid, "--", *redis(data).command)
        finally:
            owner.kill()
        wait_for(lambda: not lab.folder.exists(), "the lab to go down")


def test_a_killed_supervisor_takes_its_nodes_along_and_frees_the_folder(lab, data):
    server = lab.machine("a").pid
    os.kill(lab.status()["lab"]["supervisor"], signal.SIGKILL)
    wait_for(lambda: not is_running(server), "the server to end")
    with lab.up(redis(data).command, bare=True).connect(6379) as connection:
        ping(connection)


def test_a_second_lab_needs_its_own_folder(lab, start_lab, data):
    with pytest.raises(LabError, match="a lab is up in .* UNDERSTUDY_LAB"):
        Lab(lab.folder).up(redis(data).command, bare=True)
    other = start_lab(redis(data), bare=True)
    lab.crash()
    with other.connect(6379) as connection:
        ping(connection)


def test_a_folder_with_other_files_is_left_alone(data):
    (data / "precious").write_text("kept")
    with pytest.raises(LabError, match="holds other files"):
        Lab(data).up(redis(data).command, bare=True)
    Lab(data).down()
    assert (data / "precious").read_text() == "kept"


def test_a_server_that_fails_to_start_is_quoted(tmp_path):
    with pytest.raises(LabError, match="a stopped: no licence"):
        Lab(tmp_path / "lab").up([sys.executable, "-c", "exit('no licence')"], bare=True)
    assert not (tmp_path / "lab").exists()


@pytest.mark.timed
def test_a_server_that_keeps_ending_once_it_listens_is_quoted(tmp_path):
    lab = Lab(tmp_path / "lab")
    source = "import socket, time; s = socket.create_server(('', 80)); time.sleep(0.5); exit('no')"
    with pytest.raises(LabError, match="exited with status 1"):
        lab.up([sys.executable, "-c", source])
        lab.down()


@pytest.mark.skipif(os.geteuid() != 0, reason="every other test already runs as an ordinary user")
def test_an_ordinary_user_can_run_a_lab():
    # The test's own mount namespace has a TUN device that the user may open.
    as_user = """
        mount -t tmpfs none /dev/net && mknod -m 666 /dev/net/tun c 10 200 &&
        exec setpriv --reuid nobody --regid nogroup --clear-groups sh -ec "$0"
    """
    script = """
        trap './understudy lab down' EXIT
        mkdir share && echo hello > share/file
        ./understudy lab up --data share -- diod -f -n -S -U root -l 0.0.0.0:564 -e $PWD/share
        ./understudy lab shape client --delay 1
        ./understudy lab crash
        ./understudy lab exec -- diodcat -s server -a $PWD/share file
        ./understudy lab start
        ./understudy lab wait
    """
    with tempfile.TemporaryDirectory(dir="/var/tmp") as home:
        shutil.chown(home, "nobody")
        for program in (UNDERSTUDY, UNDERSTUDY.with_name("understudy-runtime")):
            shutil.copy(program, home)
        environment = {"UNDERSTUDY_LAB": f"{home}/lab", "PATH": "/usr/bin:/bin"}
        done = subprocess.run(["unshare", "--mount", "sh", "-c", as_user, script], cwd=home,
                              env=environment, capture_output=True, text=True, timeout=120)
        assert done.returncode == 0 and "\nhello\n" in done.stdout, done.stderr
        assert not Path(home, "lab").exists()
