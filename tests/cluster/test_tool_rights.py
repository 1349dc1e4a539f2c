"""The operator's tools give the server no more, and no less, than the service does."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from evaluator import EVALUATOR
from harness.lab import UNDERSTUDY, wait_for
from operating import editing

OWNER = 2003
STRANGER = 65533

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="root's rights are the point")


def runtimes_of(pid):
    """The user and the capabilities of each, once it has started."""
    found = set()
    try:
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                lines = Path(f"/proc/{child}/status").read_text().splitlines()
                status = dict(line.split(":", 1) for line in lines)
                if "understudy-r" in status["Name"]:
                    found.add((int(status["Uid"].split()[1]), int(status["CapPrm"], 16)))
    except (FileNotFoundError, ProcessLookupError):
        pass
    return found


@pytest.fixture
def roots_own(tmp_path):
    """The programs, where nobody else can reach or run them."""
    for name in "understudy", "understudy-runtime":
        Path(shutil.copy(UNDERSTUDY.with_name(name), tmp_path)).chmod(0o700)
    return tmp_path / "understudy"


def test_roots_check_gives_its_rights_only_to_the_client(roots_own, tmp_path):
    client = ("for runtime in $(cat /proc/$PPID/task/*/children); do cat /proc/$runtime/status; "
              "done > seen; bash -c 'exec 3<> /dev/tcp/127.0.0.1/$PORT; echo 1 >&3; read <&3'")
    subprocess.run([roots_own, "check", "--keep", "runs/", "--client", client, "--", *EVALUATOR],
                   cwd=tmp_path, check=True)
    seen = re.findall(r"(?s)Name:\t(\w+).*?Uid:\t(\d+).*?CapPrm:\t(\w+)",
                      (tmp_path / "seen").read_text())
    assert {(name, int(user), int(rights, 16) != 0) for name, user, rights in seen} == {
        ("sh", 0, True), ("understudy", STRANGER, False)}


@pytest.mark.parametrize("owner, user", [(OWNER, OWNER), (0, STRANGER)])
def test_roots_export_replays_the_server_as_the_state_folders_owner(
        start_lab, data, tmp_path, roots_own, owner, user):
    lab = start_lab(EVALUATOR, data=[data])
    lab.understudy("exec", "--", "sh", "-c", "echo saved > file; chown 77 file", input="")
    [name] = lab.crash("primary")
    state = lab.machine(name).state_folder
    subprocess.run(["cp", "-a", state, tmp_path / "state"], check=True)
    subprocess.run(["chown", "-R", f"{owner}:{owner}", tmp_path / "state"], check=True)

    def watch_an_export():
        target = tmp_path / os.urandom(4).hex()
        export = subprocess.Popen([roots_own, "export", target, "--state", "state"], cwd=tmp_path)
        seen = set()
        while export.poll() is None:
            seen |= runtimes_of(export.pid)
        saved = target / data.relative_to("/") / "file"
        assert (export.returncode, saved.read_text(), saved.stat().st_uid) == (0, "saved\n", 77)
        return seen

    assert wait_for(watch_an_export, "a replay to be seen") == {(user, 0)}


def test_init_refuses_an_image_that_holds_the_key(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    with editing(lab) as config:
        key = (lab.config.parent / config["key_file"]).read_text().split()[-1]
    # It lies across two of the pieces in which a file is copied.
    lab.understudy("exec", "--", "sh", "-c", "cat > saved.key", input="x" * ((1 << 20) - 20) + key)
    lab.understudy("export", tmp_path / "image", "--image")
    lab.wipe("a", "b", "c")
    lab.start()
    done = lab.understudy("init", "--image", tmp_path / "image", check=False)
    assert done.returncode == 1 and "saved.key in the image holds the cluster's key" in done.stderr


def test_the_server_has_all_its_users_groups(tmp_path):
    (tmp_path / "group").write_text("".join(f"g{n}:x:{n}:root\n" for n in range(1500)))
    subprocess.run(["unshare", "--mount", "sh", "-ec",
                    f"mount --bind {tmp_path}/group /etc/group; {UNDERSTUDY} check --until-exit "
                    "-- sh -c 'test $(id -G | wc -w) = 1500'"], check=True)


def test_a_part_of_another_replicas_state_is_closed_wherever_it_is_mounted(start_lab, tmp_path):
    lab = start_lab(EVALUATOR)
    for name in "abc":
        (tmp_path / f"bound-{name}").mkdir()
        lab.run("mount", "--bind", lab.machine(name).state_folder / "log",
                tmp_path / f"bound-{name}")
    lab.understudy("reload")
    for name in "abc":
        done = lab.understudy("exec", "--", "ls", tmp_path / f"bound-{name}/current", input="",
                              check=False)
        assert done.returncode != 0 and "Permission denied" in done.stderr, name
