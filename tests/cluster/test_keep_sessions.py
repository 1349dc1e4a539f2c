"""`restart --keep-sessions`: new clients get the new server, and old sessions finish."""

import contextlib
import socket
import subprocess

import pytest
from evaluator import evaluate
from harness.lab import wait_for
from harness.servers import redis

# It forks for each client, which then gets the version and its line back. As with smbd, a session
# ends with its parent. It goes by the file as it was at the start.
FORKING = """
import os, select, socket, sys, time
version = open(sys.argv[1]).read()
if version == "broken": sys.exit("bad setting")
if version == "deaf": time.sleep(1000)
if version == "background" and os.fork(): os._exit(0)
listener = socket.create_server(("", 7000))
if version == "brief": sys.exit(time.sleep(0.5))
parent_gone, parent_lives = os.pipe()
while True:
    with listener.accept()[0] as client:
        if os.fork(): continue
        os.close(parent_lives)
        while select.select([client, parent_gone], [], [])[0] == [client] and (
                line := client.recv(100)):
            client.send(f"{version} {line.decode()}".encode())
        os._exit(0)
"""
SSHD = """
HostKey /srv/key
AuthorizedKeysFile /srv/key.pub
StrictModes no
PidFile /run/sshd.pid
SetEnv VERSION={}
"""
SSH = ["ssh", "-i", "/srv/key", "-o", "StrictHostKeyChecking=no", "-o", "BatchMode=yes",
       "-o", "UserKnownHostsFile=/dev/null", "root@server"]


def keep_sessions(lab, *words, **options):
    return lab.understudy("restart", "--keep-sessions", *words, timeout=180, **options)


def ask(connection):
    connection.sendall(b"here")
    version, echo = connection.recv(100).decode().split()
    assert echo == "here"
    return version


def ask_anew(lab):
    with lab.connect(7000) as connection:
        return ask(connection)


def count_servers(lab):
    """The living processes that the runtime started or adopted."""
    stats = lab.understudy("exec", "--", "sh", "-c", "cat /proc/[0-9]*/stat; :", input="").stdout
    return stats.count("(python3) S 1 ")


def old_sessions(lab):
    return {each["server"]["old_sessions"] for each in lab.group()["replicas"] if "server" in each}


@pytest.fixture
def version(tmp_path):
    (tmp_path / "version").write_text("one")
    return tmp_path / "version"


@pytest.fixture
def lab(start_lab, version, data):
    return start_lab(["/usr/bin/python3", "-c", FORKING, version], data=[data])


def test_three_versions_serve_side_by_side_through_a_rebuild(lab, version, tmp_path):
    with contextlib.ExitStack() as stack:
        sessions = {}
        for name in "one", "background", "three":
            version.write_text(name)
            if sessions:
                keep_sessions(lab)
            sessions[name] = stack.enter_context(lab.connect(7000))
            assert [ask(each) for each in sessions.values()] == list(sessions)
        lab.understudy("export", tmp_path / "export")  # So that there is a checkpoint to copy.
        [rebuilt] = lab.wipe()
        lab.start(rebuilt)
        lab.wait_ready(180)
        wait_for(lambda: lab.understudy("switchover", "--to", rebuilt, check=False).returncode == 0,
                 "the rebuilt replica to lead", 180)
        for name in "background", "one":
            assert [ask(each) for each in sessions.values()] == list(sessions)
            assert "still serve sessions" in lab.understudy("status", check=False).stdout
            sessions.pop(name).close()
            wait_for(lambda: old_sessions(lab) == {len(sessions) - 1}, "it to end")
        assert ask_anew(lab) == ask(sessions["three"]) == "three"
    assert all(each["server"]["starts"] == 1 for each in lab.group()["replicas"])


@pytest.mark.slow
def test_a_new_server_that_fails_changes_nothing(lab, version):
    with lab.connect(7000) as session:
        assert ask(session) == "one"
        for name, why in [("broken", "bad setting"), ("brief", "the new one ended"),
                          ("deaf", "did not listen on port 7000")]:
            version.write_text(name)
            done = keep_sessions(lab, "--timeout", 5, check=False)
            assert done.returncode == 1 and why in done.stderr
            assert ask(session) == ask_anew(lab) == "one"
            assert count_servers(lab) == 1
        bind = "import socket; socket.create_server(('', 7000))"
        assert "already in use" in lab.understudy("exec", "--", "/usr/bin/python3", "-c", bind,
                                                  input="", check=False).stderr


@pytest.mark.slow
def test_it_outlives_the_primary_and_a_plain_restart_ends_all(lab, version):
    with lab.connect(7000) as session:
        assert ask(session) == "one"
        version.write_text("two")
        command = lab.spawn(lab.program, "restart", "--keep-sessions", "--config", lab.config,
                            on="router")
        wait_for(lambda: ask_anew(lab) == "two", "the new server")
        lab.crash()
        assert command.wait(120) == 0
        assert (ask(session), ask_anew(lab)) == ("one", "two")
        lab.understudy("restart")
        assert session.recv(100) == b""
        assert count_servers(lab) == 1


@pytest.mark.slow
def test_a_server_that_serves_its_clients_itself_is_refused(start_lab, data):
    lab = start_lab(redis(data))
    assert "has had no session" in keep_sessions(lab, check=False).stderr
    lab.run("redis-cli", "-h", "server", "set", "key", "value")
    done = keep_sessions(lab, check=False)
    assert done.returncode == 1 and "no process for each session" in done.stderr
    assert lab.run("redis-cli", "-h", "server", "get", "key").stdout == "value\n"


def test_sshd_keeps_a_session_and_what_it_left_running(scratch_host):
    scratch_host.run("ssh-keygen -q -t ed25519 -N '' -f /srv/key; mkdir /run/sshd /srv/files")
    scratch_host.write("/etc/ssh/sshd_config", SSHD.format("one"))
    lab = scratch_host.up("""data = ["/srv/files"]
        command = ["/bin/sh", "-c", "mkdir -p /run/sshd; exec /usr/sbin/sshd -D -e"]""")
    session = lab.spawn(*SSH, "sh", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                        bufsize=1)

    def in_session(line):
        session.stdin.write(f"{line}\n")
        return session.stdout.readline()

    job = in_session("setsid sleep 1000 <&- >&- 2>&- & echo $!").strip()
    scratch_host.write("/etc/ssh/sshd_config", SSHD.format("two"))
    keep_sessions(lab)
    lab.crash()
    assert in_session("echo $VERSION") == "one\n"
    assert lab.run(*SSH, "echo $VERSION").stdout == "two\n"
    session.stdin.close()
    assert session.wait(60) == 0
    wait_for(lambda: old_sessions(lab) == {0}, "the old session to end")
    assert lab.run(*SSH, f"kill {job} && echo $VERSION").stdout == "two\n"


# It listens in the address families that a file names, and each session evaluates its lines.
FORKING_EVALUATOR = """
import os, select, socket, sys
listeners = [socket.create_server(("", 7000), family=int(family))
             for family in open(sys.argv[1]).read().split()]
while True:
    with select.select(listeners, [], [])[0][0].accept()[0] as client:
        if os.fork(): continue
        for listener in listeners: listener.close()
        for line in client.makefile(): client.sendall(f"{eval(line)}\\n".encode())
        os._exit(0)
"""


def start_forking(start_lab, families, *listed, first="", **options):
    families.write_text(" ".join(f"{each:d}" for each in (socket.AF_INET, *listed)))
    return start_lab(["/usr/bin/python3", "-c", first + FORKING_EVALUATOR, families], **options)


def test_a_new_server_that_lacks_an_address_family_does_not_take_over(start_lab, tmp_path):
    families = tmp_path / "families"
    lab = start_forking(start_lab, families, socket.AF_INET6, ipv6=True)
    with lab.connect(7000, timeout=60) as old:
        assert evaluate(old, "1") == "1"
        families.write_text(f"{socket.AF_INET:d}")
        assert "did not listen" in keep_sessions(lab, "--timeout", 5, check=False).stderr
        with lab.connect(7000, timeout=60) as new:
            assert evaluate(new, "1") == "1"


STORE = """
import os, socket
ours, theirs = socket.socketpair()
if os.fork() == 0:
    for ticket in range(100): theirs.recv(1), theirs.send(bytes([ticket]))
draw = lambda: ours.send(b"!") and ours.recv(1)[0]
"""


def test_old_and_new_sessions_have_one_store_behind_their_socket_pair(start_lab, tmp_path):
    lab = start_forking(start_lab, tmp_path / "families", first=STORE)
    with lab.connect(7000, timeout=60) as old:
        assert evaluate(old, "draw()") == "0"
        keep_sessions(lab, check=False)
        with lab.connect(7000, timeout=60) as new:
            assert evaluate(new, "draw()") == "1"


def test_an_old_session_that_goes_on_in_a_child_is_still_counted(start_lab, tmp_path):
    lab = start_forking(start_lab, tmp_path / "families")
    with lab.connect(7000, timeout=60) as old:
        assert evaluate(old, "1") == "1"
        keep_sessions(lab)
        assert evaluate(old, "os.fork() and os._exit(0)") == "0"
        assert evaluate(old, "os.getppid()") == "1"
        assert 0 not in old_sessions(lab)
