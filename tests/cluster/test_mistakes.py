"""A mistake on the command line gets one message that says what to type instead."""

import shlex
import subprocess
import sys

import pytest
from harness.lab import UNDERSTUDY, Lab, LabError
from operating import EXAMPLES


@pytest.mark.parametrize("words, code, message", [
    ("stauts", 64, '"stauts" is not a command; did you mean "status"?'),
    ("lab crsh", 64, 'did you mean "crash"?'),
    ("status --timeout 5s", 64, "give a plain number of seconds"),
    ("lab shape --delay 5ms", 64, "give a plain number of milliseconds"),
    ("lab exec redis-cli -h server", 1, "no lab is up"),
    ("restart --config other.toml", 1, "cannot read the configuration other.toml"),
    ("switchover --config other.toml", 1, "cannot read the configuration other.toml"),
    ("init --image ''", 64, "--image: its value is empty"),
    ("export out --snapshot ''", 64, "--snapshot: its value is empty"),
    ("export out --path /srv --path ''", 64, "--path: its value is empty"),
    ("restart --config none --force=", 64, "--force: its value is empty"),
    ("trust --config none --accept-data-loss=", 64, "--accept-data-loss: its value is empty"),
    ("status --config none --group= --json", 64, "--group: its value is empty"),
    ("export ''", 64, "its value is empty"),
    ("snapshot take --group ''", 64, "--group: its value is empty"),
    ("snapshot schedule --every 1M --keep 12", 1, "--every must be a time"),
    ("drain g1", 1, '"g1" is a gateway'),
    ("export cluster.key", 1, "cannot create the folder cluster.key"),
])
def test_a_mistake_is_explained(tmp_path, words, code, message):
    config = tmp_path / "understudy.toml"
    config.write_text((EXAMPLES / "understudy.toml").read_text())
    subprocess.run([UNDERSTUDY, "keygen", tmp_path / "cluster.key"], check=True)
    done = subprocess.run([UNDERSTUDY, *shlex.split(words)], cwd=tmp_path, capture_output=True,
                          text=True, env={"UNDERSTUDY_CONFIG": config, "UNDERSTUDY_LAB": "lab"})
    assert done.returncode == code and message in done.stderr, done.stderr


@pytest.mark.parametrize("words", [
    "init", "doctor", "gateway --name g1", "replica --name a --state state"])
def test_a_file_without_ports_publishes_nothing(tmp_path, words):
    lines = (EXAMPLES / "understudy.toml").read_text().splitlines(keepends=True)
    config = tmp_path / "understudy.toml"
    config.write_text("".join(line for line in lines if not line.startswith("ports"))
                      .replace("10.1.0.", "127.1.0."))
    subprocess.run([UNDERSTUDY, "keygen", tmp_path / "cluster.key"], check=True)
    done = subprocess.run(["unshare", "-rn", UNDERSTUDY, *words.split(), "--config", config],
                          cwd=tmp_path, capture_output=True, text=True, timeout=30)
    assert done.returncode == 1 and 'has no "ports": add' in done.stdout + done.stderr


def test_a_lab_quotes_a_protected_server_that_keeps_exiting(tmp_path):
    with pytest.raises(LabError, match="no licence"):
        Lab(tmp_path / "lab").up([sys.executable, "-S", "-c", "raise SystemExit('no ' 'licence')"])
