"""A share that its users fill: they can still log in and delete, and the operator is told."""

import os
import re
import tempfile
from pathlib import Path

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.samba import Client, prepare, smbclient, wait_until_serving
from operating import editing, fetch, hang_up

MIB = 1 << 20
LIMIT = 'volume_limit = "64MiB"'


def set_limit(lab, limit):
    with editing(lab) as config:
        config["group"][0]["volume_limit"] = limit
    hang_up(lab)


@pytest.mark.skipif(os.getuid() != 0, reason="smbd changes user")
@pytest.mark.parametrize("case", ["own folder", "one folder", "lowered limit"])
def test_samba_users_can_log_in_to_a_full_share_and_delete(start_lab, tmp_path, case):
    (tmp_path / "large").write_bytes(bytes(MIB))
    (tmp_path / "small").write_bytes(bytes(4000))
    with tempfile.TemporaryDirectory() as folder:
        samba = prepare(Path(folder))
        lab = start_lab(**samba | ({"data": [folder]} if case == "one folder" else {}), set=[LIMIT])
        wait_until_serving(lab)

        def put(file, count):
            script = ";".join(f"put {tmp_path / file} {file}{number}" for number in range(count))
            return lab.run(*smbclient(script), check=False).stdout

        assert "DISK_FULL" in put("large", 70) and "DISK_FULL" in put("small", 300)
        if case == "lowered limit":
            set_limit(lab, "48MiB")
        lab.crash()
        for _ in range(40):
            assert "large1 " in lab.run(*smbclient("ls large1")).stdout
        lab.understudy("restart")
        wait_until_serving(lab)
        lab.run(*smbclient("rm large*" if case == "lowered limit" else "rm large1?"))
        assert "DISK_FULL" not in put("large", 5)
        Client(lab, 0).upload_more()


def test_a_full_volume_shows_and_can_grow_under_an_open_connection(start_lab, data):
    lab = start_lab(EVALUATOR, data=data, set=[LIMIT])
    with editing(lab) as config:
        config["group"][0]["replicas"][2]["metrics"] = 9740
    lab.stop("c")
    lab.start("c")
    lab.wait_ready()

    def metric(name):
        return float(re.search(rf"^understudy_volume_{name}_bytes\S* (\S+)",
                               fetch(lab, "c", "/metrics")[1], re.M)[1])

    def status():
        def once_led():
            text = lab.understudy("status", check=False).stdout
            return "it has no primary" not in text and text

        return wait_for(once_led, "a primary")

    with lab.connect(7000) as connection:
        assert "full" not in status().lower()
        assert "No space left on device" in evaluate(connection, "fill('big')")
        assert evaluate(connection, "open('/run/pid', 'wb', 0).write(bytes(100_000))") == "100000"
        assert "VOLUME FULL" in status().splitlines()[0] and "`volume_limit`" in status()
        wait_for(lambda: "the volume is full" in lab.logs(), "a warning")
        volume = lab.group()["volume"]
        assert (volume["full"], volume["free"], volume["limit"]) == (True, 0, 64 * MIB)
        assert 56 * MIB < volume["used"] <= 64 * MIB
        wait_for(lambda: metric("free") == 0 and metric("used") == volume["used"], "the metrics")

        set_limit(lab, "256MiB")
        wait_for(lambda: metric("limit") == 256 * MIB, "the larger limit")
        assert evaluate(connection, "open('more', 'wb', 0).write(bytes(10**8))") == str(10**8)
        assert "full" not in status().lower()


def test_files_on_a_full_volume_can_be_saved_over_and_zeroed(start_lab, data):
    (data / "document").write_bytes(b"d" * MIB)
    lab = start_lab(EVALUATOR, data=data, set=['volume_limit = "32MiB"'])

    def run(script):
        return lab.understudy("exec", "--", "sh", "-c", script, check=False)

    assert "No space" in run("cat /dev/zero > big").stderr
    assert run("head -c 300K /dev/zero > /tmp/state").returncode == 0
    assert run("(head -c 300K /dev/zero > /run/state; head -c 1M /dev/urandom) > document"
               ).returncode == 0
    before = run("truncate -s 9M document; md5sum document; du document").stdout
    assert "No space" in run("fallocate --zero-range -l 9M document").stderr
    assert run("md5sum document; du document").stdout == before
    assert run("fallocate --zero-range -l 1M document && cmp -n 1M document /dev/zero"
               ).returncode == 0
