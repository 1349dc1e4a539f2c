"""The generator passes a sound server, and each of its checks can fail. All servers run bare."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness.load import GENERATOR, Load
from harness.servers import diod, redis

CORRUPTER = Path(__file__).with_name("corrupting_proxy.py")
SMALL = {"connections": 120, "warm_up": 0.2, "patience": 2}


def assert_fails(result):
    assert not result["passed"]
    with pytest.raises(AssertionError):
        result.check()


@pytest.mark.timed
def test_a_sound_server_passes_and_gets_the_traffic_asked_for(start_lab, server):
    lab = start_lab(server, bare=True)
    with Load(lab, server, connections=300, requests=2000, upload_mb=8, seconds=3) as load:
        result = load.wait().check()
    assert result["verified"] == 300
    assert result["requests_per_second"] == pytest.approx(2000, rel=0.3)
    assert result["upload_mb_per_second"] == pytest.approx(8, rel=0.3)
    assert {role for _, role, _, _ in result["pauses"]} == {
        "chatty", "uploader", "downloader", "slow reader", "idle"}


@pytest.mark.timed
@pytest.mark.parametrize("preset", ["requests", "upload", "download"])
def test_closed_loops_pass(start_lab, server, preset):
    lab = start_lab(server, bare=True)
    with Load(lab, server, preset=preset, connections=2, warm_up=0, seconds=0.5) as load:
        assert load.wait().check()["requests"] > 10


@pytest.mark.timed
def test_weights_divide_the_load_and_results_are_kept_apart(start_lab, data):
    lab = start_lab(diod(data), bare=True, groups=2)
    targets = [f"{lab.addresses[0]}=3", lab.addresses[1]]
    with Load(lab, diod(data), targets, **SMALL) as load:
        lab.crash("a2")
        lab.start()
        time.sleep(1)
        first, second = load.finish()["targets"]
    assert (first["connected"], first["resets"]) == (90, 0)
    assert second["connected"] == 30 and second["resets"] > 0


@pytest.mark.timed
def test_a_killed_server_counts_as_resets(start_lab, server):
    lab = start_lab(server, bare=True)
    with Load(lab, server, **SMALL) as load:
        os.kill(lab.machine("a").pid, signal.SIGKILL)
        time.sleep(1)
        result = load.finish()
    assert_fails(result)
    assert result["resets"] >= 118  # The two slow readers may still have bytes to read.


def test_a_silent_crash_counts_as_a_pause_without_end(start_lab, server):
    lab = start_lab(server, bare=True)
    with Load(lab, server, **SMALL) as load:
        lab.crash()
        time.sleep(0.5)
        result = load.finish()
    assert_fails(result)
    assert result["unanswered"] > 0 and result["worst_pause_ms"] > 2000


@pytest.mark.timed
def test_a_freeze_is_measured(start_lab, server):
    lab = start_lab(server, bare=True)
    with Load(lab, server, **SMALL) as load:
        start = time.time()
        lab.pause()
        time.sleep(1.6)
        lab.resume()
        load.wait_until_flowing()
        longest_ms = (time.time() - start) * 1000
        result = load.finish()
    assert_fails(result)
    assert result["intact"] and 1500 < result["worst_pause_ms"] < longest_ms


@pytest.mark.timed
def test_a_slow_readers_own_delay_is_no_pause(start_lab, server):
    lab = start_lab(server, bare=True)
    with Load(lab, server, seconds=2, **SMALL) as load:
        result = load.wait().check()
    pause_ms = max(pause for _, role, _, pause in result["pauses"] if role == "slow reader")
    assert pause_ms < 700  # Which is how long it takes over each reply.


@pytest.mark.parametrize("direction", ["to_server", "to_client"])
def test_one_flipped_bit_is_found(start_lab, server, direction):
    lab = start_lab(server, bare=True)
    proxy = lab.spawn(sys.executable, CORRUPTER, 9000, server.port, direction, on="a",
                      stdout=subprocess.PIPE)
    proxy.stdout.readline()
    with Load(lab, server, [f"{lab.address}:9000"], upload_mb=4, download_mb=8, **SMALL) as load:
        proxy.send_signal(signal.SIGUSR1)
        assert proxy.stdout.readline() == b"corrupted\n"
        result = load.finish()
    assert_fails(result)
    assert (result["wrong_bytes"], result["resets"]) == (1, 0)


def touch_draft(draft):
    os.utime(draft, (1, 1))


def replace_draft(draft):
    draft.with_name("copy").write_bytes(draft.read_bytes())
    draft.with_name("copy").rename(draft)


@pytest.mark.parametrize("meddle, complaint", [(touch_draft, "times"), (replace_draft, "draft")])
def test_a_changed_file_is_found(start_lab, data, meddle, complaint):
    lab = start_lab(diod(data), bare=True)
    with Load(lab, diod(data), **SMALL) as load:
        meddle(min(data.glob("*/draft*")))
        result = load.finish()
    assert_fails(result)
    assert complaint in result["errors"][0]


def test_a_lock_that_excludes_nobody_is_found(start_lab, data, tmp_path):
    library = tmp_path / "no_locks.so"
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(build, input=b"int flock(int fd, int how) { return 0; }", check=True)
    lab = start_lab(["env", f"LD_PRELOAD={library}", *diod(data, "/usr/sbin/diod").command],
                    bare=True)
    result = Load(lab, diod(data), seconds=0.5, **SMALL).wait()
    assert_fails(result)
    assert "granted twice" in result["errors"][0]


def test_lost_keys_are_found(start_lab, data):
    lab = start_lab(redis(data), bare=True)
    with Load(lab, redis(data), **SMALL) as load:
        lab.run("redis-cli", "-h", "server", "flushall")
        result = load.finish()
    assert_fails(result)
    assert result["wrong_replies"] > 0


def test_a_closed_port_fails_at_once(start_lab, data):
    lab = start_lab(redis(data), bare=True)
    done = lab.run(GENERATOR, "redis", f"{lab.address}:1", "--result", data / "r", check=False)
    assert done.returncode == 1 and "Connection refused" in done.stdout
    assert json.loads((data / "r").read_text())["refused"] > 0
