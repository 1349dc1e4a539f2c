"""`systemctl reload` goes by the exit code of a unit's ExecReload, which is the node's word."""

import os
import re
import socket
import subprocess
import tempfile

import pytest
from harness.lab import ROOT, UNDERSTUDY
from harness.servers import redis


def reload(unit, pid, *options):
    text = (ROOT / f"packaging/systemd/understudy-{unit}@.service.in").read_text()
    [line] = re.findall(r"^ExecReload=(.*)", text, re.MULTILINE)
    meaning = {"@program@": UNDERSTUDY, "$MAINPID": str(pid)}
    return subprocess.run([*(meaning.get(word, word) for word in line.split()), *options],
                          stderr=subprocess.PIPE, text=True)


def start_cover(lab, state):
    """Returns once it has told its service manager that it is ready."""
    with tempfile.TemporaryDirectory() as folder, \
            socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(f"{folder}/notify")
        manager.settimeout(120)
        cover = lab.spawn("env", f"NOTIFY_SOCKET={folder}/notify", "unshare", "--mount", UNDERSTUDY,
                          "cover", "--config", lab.config, "--name", "a", "--state", state, on="a")
        assert manager.recv(99) == b"READY=1"
    return cover


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can cover folders")
def test_every_unit_reports_whether_its_node_took_the_file(start_lab, data, tmp_path):
    lab = start_lab(redis(data))
    cover = start_cover(lab, tmp_path)
    nodes = {"replica": lab.machine("a").pid, "gateway": lab.machine("g1").pid, "cover": cover.pid}
    sound = lab.config.read_text()
    for text, code in [(sound, 0), ("nonsense\n" + sound, 1), (sound, 0)]:
        lab.config.write_text(text)
        for unit, pid in nodes.items():
            outcome = reload(unit, pid)
            assert (outcome.returncode, "refused" in outcome.stderr) == (code, code != 0), unit


def test_a_process_that_gives_no_verdict_is_no_success():
    with subprocess.Popen(["sh", "-c", "trap '' HUP; echo; read line"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as deaf:
        deaf.stdout.readline()
        outcome = reload("replica", deaf.pid, "--timeout", "0.1")
    assert outcome.returncode == 1 and "has not answered" in outcome.stderr


def test_no_process_group_is_signalled():
    assert reload("replica", 0).returncode == 64
