"""Saves what a release stores beyond one group's state folders, after a power loss.

record-release runs this. A release's archives are made with its own build, and never again.

`fleet` has three machines with two groups, a namespace over both, and a far copy of the first with
two rounds. `moved-log` has a group whose logs are on devices of their own. These store absolute
paths, so each archive holds all of /mnt, but for the key. Its acknowledged.json has the trees that
the servers last showed to a client.
"""

import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from call_client import CallClient, build_call_server
from make_states import DATA, archive, start_with_oldest_processor, write_round

from harness.lab import UNDERSTUDY, Lab  # make_states has added it to the path.
from harness.namespaces import describe

SITE = Path("/mnt")
SERVER, KEY = SITE / "call-server", SITE / "cluster.key"


def start(lab, **options):
    for folder in ("files", "state"):
        (DATA / folder).mkdir(parents=True)
    (DATA / "imported").write_text("from the host, then ")
    subprocess.run([UNDERSTUDY, "keygen", KEY], check=True)
    lab.up([build_call_server(SERVER)], data=[DATA], set=['user = "root"'],
           set_top=[f'key_file = "{KEY}"'], **options)


def record_fleet(lab):
    start(lab, machines=3, groups=2)
    start_with_oldest_processor(lab, "m3")
    for group in ("group1", "group2"):
        lab.understudy("restart", "--group", group)
    description = SITE / "namespace.toml"
    description.write_text(describe("nfs", DATA, {"group1": ["sales"], "group2": ["legal"]}))
    lab.understudy("namespace apply", "--file", description)
    first, second = CallClient(lab, 0), CallClient(lab, 1)
    first.write("files/sales/report", b"of the first group")
    second.write("files/legal/contract", b"of the second group")
    for name in ("first round", "second round"):
        write_round(first, name)
        lab.understudy("mirror", "--group", "group1", "--state", SITE / "far", "--once", "--keep",
                       "1s:100")
    write_round(first, "last")
    return [first.survey(), second.survey()]


def record_moved_log(lab):
    start(lab)
    start_with_oldest_processor(lab, "c")
    lab.understudy("restart")
    client = CallClient(lab)
    write_round(client, "before the move")
    program = lab.folder / "with-log"
    for name in "abc":
        program.write_text(f'#!/bin/sh\nexec {UNDERSTUDY} "$@" --log {SITE}/device-{name}\n')
        program.chmod(0o755)
        lab.stop(name)
        lab.start(name, program=program)
        lab.wait_ready()
    write_round(client, "last")
    return [client.survey()]


def save(name, record):
    subprocess.run(["mount", "-t", "tmpfs", "none", SITE], check=True)
    with tempfile.TemporaryDirectory() as work, Lab(Path(work) / "lab") as lab:
        (SITE / "acknowledged.json").write_text(json.dumps(record(lab), indent=1))
        nodes = lab.nodes()
        lab.crash(*(node.name for node in nodes))
        (SITE / "folders").mkdir()
        for node in nodes:
            if node.kind != "gateway":
                subprocess.run(["cp", "-a", node.state_folder, SITE / "folders"], check=True)
        shutil.copy(lab.config, SITE)
    KEY.unlink()
    archive(SITE, name)


if __name__ == "__main__":
    save("fleet", record_fleet)
    save("moved-log", record_moved_log)
