"""Stock servers keep every connection through a silent crash of the primary's machine."""

import os
import subprocess
import time

import pytest
from harness.lab import ROOT, UNDERSTUDY, Lab, LabError
from harness.load import Load
from harness.servers import diod, redis


@pytest.mark.timed
@pytest.mark.parametrize("name", ["diod", "redis"])
def test_the_demo_passes(name, tmp_path):
    done = subprocess.run([ROOT / "bench/demo", "--server", name, "--seed", "1"], text=True,
                          capture_output=True, env={**os.environ, "TMPDIR": str(tmp_path)})
    assert done.returncode == 0, done.stdout + done.stderr
    assert "3125 of 3125 connections verified, 0 refused, 0 resets, 0 wrong bytes" in done.stdout
    assert not list(tmp_path.iterdir())


@pytest.mark.timed
def test_connections_outlive_each_machine_in_turn(start_lab, server):
    lab = start_lab(server)
    with Load(lab, server, connections=300) as load:
        for _ in range(3):
            [victim] = lab.crash()
            load.wait_until_flowing()
            assert lab.primary() != victim
            lab.start(victim)
            lab.wait_ready()
        load.finish().check()


@pytest.mark.timed
def test_a_crash_while_clients_are_connecting_loses_none(start_lab, server):
    lab = start_lab(server)
    lab.shape("client", delay_ms=5)
    load = Load(lab, server, connections=1000, connect_window=16)
    time.sleep(0.7)
    lab.crash()
    with load:
        load.finish().check()


@pytest.mark.timed
def test_flows_move_between_gateways(start_lab, server):
    lab = start_lab(server, gateways=2)
    with Load(lab, server, connections=300) as load:
        for disturb in (lambda: lab.crash("g1"), lab.start, lambda: lab.route("g1"), lab.crash):
            disturb()
            load.wait_until_flowing()
        load.finish().check()


def test_redis_cli_keeps_its_transaction(start_lab, data):
    lab = start_lab(redis(data))
    client = lab.spawn("redis-cli", "-h", "server", stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                       text=True)
    print("MULTI\nSET greeting hello", file=client.stdin, flush=True)
    assert [client.stdout.readline() for _ in range(2)] == ["OK\n", "QUEUED\n"]
    lab.crash()
    assert client.communicate("EXEC\nGET greeting\n", timeout=30)[0] == "OK\nhello\n"


def test_diodcat_reads_an_imported_file_across_a_crash(start_lab, data):
    content = os.urandom(3_000_000)
    (data / "film").write_bytes(content)
    lab = start_lab(diod(data))
    client = lab.spawn("diodcat", "-s", lab.address, "-a", data, "film", stdout=subprocess.PIPE)
    start = client.stdout.read(100_000)
    lab.crash()
    assert start + client.stdout.read() == content
    assert client.wait(timeout=30) == 0


@pytest.mark.parametrize("command, options, message", [
    (["redis-sever"], {}, "cannot find the program `redis-sever`; install it"),
    (["redis-server"], {"data": "/no/such/folder"}, "/no/such/folder is not a folder; create it"),
    (["redis-server"], {"set": "user = nobody"}, "is not TOML"),
    (["redis-server"], {"set": 'usr = "nobody"'}, "usr.*user"),
    (["redis-server"], {"set": 'user = "nobody-here"'}, "nobody-here"),
])
def test_bad_input_gets_one_line_and_leaves_nothing(tmp_path, command, options, message):
    with Lab(tmp_path / "lab") as lab:
        with pytest.raises(LabError, match=message) as failure:
            lab.up(command, timeout=20, **options)
        assert "\n" not in str(failure.value)
        assert not lab.folder.exists()


def test_a_wrong_key_is_named(start_lab, data, tmp_path):
    lab = start_lab(redis(data))
    other = tmp_path / "other.toml"
    other.write_text(lab.config.read_text().replace(str(lab.folder), str(tmp_path)))
    subprocess.run([UNDERSTUDY, "keygen", tmp_path / "cluster.key"], check=True)
    done = lab.run(UNDERSTUDY, "status", "--config", other, on="router", check=False)
    assert done.returncode != 0
    assert "key" in done.stdout + done.stderr


def test_an_unusable_tun_device_is_named(start_lab, data):
    lab = start_lab(redis(data))
    lab.stop("g1")
    script = 'mount -t tmpfs none /dev/net && exec "$0" gateway --name g1'
    done = lab.run("unshare", "--mount", "sh", "-c", script, UNDERSTUDY, on="g1", check=False)
    assert done.returncode != 0
    assert "/dev/net/tun" in done.stderr and done.stderr.count("\n") == 1
