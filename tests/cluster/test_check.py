"""`understudy check` passes servers that will work, and says what is wrong with the others."""

import subprocess
from pathlib import Path

import pytest
from harness.lab import UNDERSTUDY
from misbehaving import misbehaving_server, needs_rdrand
from test_known_issues import expect, still_open


def check(*words):
    done = subprocess.run([UNDERSTUDY, "check", *map(str, words)], capture_output=True, text=True,
                          timeout=120)
    return done.returncode, done.stdout + done.stderr


def test_the_reference_servers_pass(server):
    code, output = check("--data", server.data, "--", *server.command)
    assert code == 0, output
    assert f"listens on port {server.port}" in output and "same memory" in output


@still_open("check-calls-from-loopback")
def test_a_server_that_admits_only_its_own_host_fails():
    code, output = check("--client", "redis-cli -p $PORT PING | grep PONG", "--", "redis-server",
                         "--protected-mode", "yes")
    assert "listens on port 6379" in output
    expect(code != 0, "every real client would be turned away")


def test_a_client_can_be_given_and_the_hosts_files_are_left_alone(data):
    client = "for word in 'SET a b' BGSAVE TIME RANDOMKEY; do redis-cli -p $PORT $word; done"
    code, output = check("--data", data, "--restores", 20, "--client", client, "--", "redis-server")
    assert code == 0, output
    assert "Background saving started" in output and "served 4 connections" in output
    assert not list(data.iterdir())


def test_a_failing_client_fails_the_check():
    code, output = check("--client", "false", "--", "redis-server")
    assert code == 1 and "the client failed" in output


def test_a_client_that_never_connects_fails_the_check():
    code, output = check("--client", "true", "--", "redis-server")
    assert code == 1 and "made no connection" in output


@pytest.mark.parametrize("work, verdict, words", [
    ("time.sleep(1000)", 1, "neither answered nor closed"),
    ("listener.accept()[0].close()", 1, "closed every connection at once"),
    ("listener.accept()[0].recv(100)", 0, "does not show that it serves")])
def test_a_server_that_listens_need_not_serve(work, verdict, words):
    code, output = check("--seconds", 1000 if verdict == 0 else 8, "--", "/usr/bin/python3", "-c",
                         "import socket, time\nlistener = socket.create_server(('', 80))\n"
                         f"while True: {work}")
    assert code == verdict and words in output and "served" not in output


def test_it_names_a_folder_that_an_nfs_server_cannot_export():
    code, output = check("--until-exit", "--", "/usr/bin/python3", "-c",
                         "from ctypes import CDLL\n"
                         "CDLL(None).name_to_handle_at(-100, b'/usr', 0, 0, 0)")
    assert code == 0 and "refused a file handle for /usr," in output and "`data`" in output


def test_it_names_the_call_that_stands_in_the_way():
    code, output = check("--", "ipcmk", "--queue")
    assert code == 1 and "exited with status 1" in output and "system call msgget" in output


@pytest.mark.timed
def test_it_says_when_clients_could_not_reach_the_server():
    code, output = check("--seconds", 1, "--", "redis-server", "--bind", "127.0.0.1")
    assert code == 1 and "must listen on 0.0.0.0" in output


def test_it_names_a_thread_that_spins(tmp_path):
    code, output = check("--", *misbehaving_server(tmp_path, "spin-in-generated-code"))
    assert code == 1 and "(misbehaving)" in output and "without a system call" in output


@needs_rdrand
def test_it_finds_output_that_differs(tmp_path):
    code, output = check("--", *misbehaving_server(tmp_path, "send-rdrand"))
    assert code == 1 and "a second run differs" in output


@needs_rdrand
def test_it_finds_a_difference_that_no_output_shows(tmp_path):
    code, output = check("--", *misbehaving_server(tmp_path, "hide-rdrand"))
    assert code == 1 and "different memory" in output


@needs_rdrand
def test_every_way_of_changing_a_file_is_in_the_digest(tmp_path, data):
    server = misbehaving_server(tmp_path, "file-rdrand")
    for how in ("store", "unmap", "utime", "rename", "link", "symlink", "setxattr", "fallocate"):
        code, output = check("--data", data, "--restores", 0, "--", *server, how)
        assert code == 1 and "a second run differs" in output, how


def test_a_configured_server_is_kept_from_the_key(tmp_path, data):
    key, configuration = tmp_path / "cluster.key", tmp_path / "understudy.toml"
    subprocess.run([UNDERSTUDY, "keygen", key], check=True)
    replicas = ", ".join(f'{{name = "r{n}", address = "127.0.0.1:{n}"}}' for n in (1, 2, 3))
    configuration.write_text(f"""
        key_file = "{key}"
        gateway = [{{name = "g", address = "127.0.0.1:4"}}]
        [[group]]
        name = "one"
        virtual_address = "198.18.0.1"
        command = ["cat", "{key}"]
        data = ["{data}"]
        replicas = [{replicas}]""")
    words = "--config", configuration, "--group", "one", "--until-exit", "--output"
    assert "cluster.key: Permission denied" in check(*words)[1]
    (data / "copy").write_bytes(key.read_bytes())
    assert "copy holds the cluster's key" in check(*words)[1]


def test_bad_input_is_explained(tmp_path):
    assert "name a server" in check()[1]
    assert "no executable program" in check("--", "no-such-server")[1]
    assert "change the command line" in check("--user", "no-such-user", "--", "true")[1]
    assert "NAME=value" in check("--env", "TZ", "--until-exit", "--", "true")[1]
    assert "correct --port" in check("--client", "false", "--port", 9, "--", "redis-server")[1]
    assert check("--until-exit", "true", "--port", 9)[0] == 0
    assert "is not a folder" in check("--data", tmp_path / "missing", "--", "true")[1]


def test_the_x87_instruction_pointer_is_the_same_in_every_run(tmp_path, data):
    """Only AMD's processors forget it."""
    source = Path(__file__).with_name("servers") / "x87_pointer.cc"
    subprocess.run(["g++", "-O1", "-o", tmp_path / "server", source], check=True)
    code, output = check("--data", data, "--restores", 20, "--until-exit", "--",
                         tmp_path / "server")
    assert code == 0, output


def test_python_threads_may_wait_for_each_other_in_a_bare_loop():
    code, output = check("--until-exit", "--", "/usr/bin/python3", "-c", """
import threading, time
done = []
threading.Thread(target=lambda: (time.sleep(0.05), done.append(1))).start()
while not done:
    pass
""")
    assert code == 0 and "waits in a loop with no system call" in output, output
