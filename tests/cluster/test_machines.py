"""`machine`, `apply`, `create`, `move`, `retire` and `balance` in a fleet."""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import threading
from collections import Counter
from functools import partial

import pytest
from evaluator import EVALUATOR, evaluate
from fleets import folders_on, placement, start_fleet, survey, wait_whole
from harness.lab import UNDERSTUDY, wait_for
from operating import EXAMPLES, fetch, spawn_node, wait_carrying
from upgrading import old_programs


def draft(lab, old="", new="", name="next.toml"):
    """The applied file, or else the lab's own, with one change. It may be applied at any time."""
    shown = lab.understudy("apply", "--show", check=False)
    text = re.sub(r"^# understudy edition .*\n", "", shown.stdout) or lab.config.read_text()
    assert old in text
    (lab.folder / name).write_text(text.replace(old, new, 1))
    return lab.folder / name


def refusal(lab, *words):
    done = lab.understudy(*words, check=False)
    assert done.returncode == 1, done.stdout
    return done.stderr


def replicas(lab):
    return [each for group in survey(lab)["groups"] for each in group["replicas"]]


def test_the_service_restarts_without_its_replicas_and_restarts_those_that_die(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3)
    before = [each["pid"] for each in replicas(lab)]
    lab.stop("m1", "m2", "m3")
    lab.start("m1", "m2", "m3")
    wait_whole(lab)
    assert [each["pid"] for each in replicas(lab)] == before
    os.kill(before[1], signal.SIGKILL)
    wait_for(lambda: replicas(lab)[1].get("pid", before[1]) != before[1], "a new process")
    wait_whole(lab)
    assert lab.understudy("exec", "--", "echo", "inside").stdout == "inside\n"
    findings = lab.understudy("doctor", check=False).stdout
    assert "FAILED" not in findings and "counts in its place, with 1 group(s)" in findings


def test_doctor_checks_a_machine_before_the_fleet_has_a_group(tmp_path):
    nodes = [("gateway", "g1"), ("machine", "m1"), ("machine", "m2"), ("machine", "m3")]
    (tmp_path / "fleet.toml").write_text('key_file = "absent.key"\n' + "".join(
        f'[[{kind}]]\nname = "{name}"\naddress = "127.0.0.{number}:7400"\n'
        for number, (kind, name) in enumerate(nodes, 1)))
    findings = subprocess.run([UNDERSTUDY, "doctor", "--config", tmp_path / "fleet.toml",
                               "--name", "m1", "--state", tmp_path],
                              capture_output=True, text=True).stdout
    assert all(topic in findings for topic in ["kernel", "io_uring", "disk latency"]), findings


def test_a_file_reaches_those_that_were_away_and_a_bad_one_nobody(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3, gateways=2)
    assert "did you mean" in refusal(lab, "apply", draft(lab, "ports", "prots"))
    # Only this command finds the key there.
    (lab.folder / "elsewhere").mkdir()
    shutil.copy(lab.folder / "cluster.key", lab.folder / "elsewhere/key")
    relative = draft(lab, str(lab.folder / "cluster.key"), "key", name="elsewhere/next.toml")
    assert "nothing has changed" in refusal(lab, "apply", relative)
    assert "while it runs" in refusal(lab, "apply", draft(lab, "198.18.0.1", "198.18.0.7"))
    lab.cut("m3", "g2")
    renamed = lab.run(UNDERSTUDY, "apply", draft(lab, '"g1"', '"g9"'), check=False)
    assert "every gateway that now carries" in renamed.stderr
    said = lab.run(UNDERSTUDY, "apply", draft(lab, '"all"', "[7001]")).stdout
    assert "2 of 3 machines" in said
    lab.heal()
    wait_for(lambda: all(each["unpublished_ports"] == [7000] for each in replicas(lab)),
             "every replica to have the file")

    # Their own files are older, and one is now broken too.
    lab.crash("m3", "g1")
    lab.start("g1")
    wait_for(lambda: [each.get("groups", {}).get("group1", {}).get("ports")
                      for each in survey(lab)["gateways"]] == [[[7001, 7001]]] * 2, "the gateways")
    good = lab.config.read_text()
    lab.config.write_text("nonsense")
    lab.start("m3")
    log = lab.machine("m3").state_folder / ".machine"
    wait_for(lambda: "".join(each.read_text() for each in log.glob("*.log"))
             .count("listens on") == 2, "the replica of m3")
    lab.config.write_text(good)

    lab.crash("m2", "m3")
    assert "it takes a majority" in refusal(lab, "apply", draft(lab, "[7001]", "[7000]"))
    assert "[7001]" in lab.understudy("apply", "--show").stdout


@pytest.mark.slow
def test_of_several_groups_created_at_once_none_is_lost(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3)
    commands = {
        f"new{number}": lab.spawn(UNDERSTUDY, "create", f"new{number}", "--address",
                                  f"198.18.1.{number}", "--config", draft(lab, name=f"{number}"),
                                  on="router", stderr=subprocess.PIPE, text=True)
        for number in range(4)}
    for name, command in commands.items():
        complaint = command.communicate(timeout=120)[1]
        if command.returncode != 0:
            assert "come first" in complaint or "Run this again" in complaint
    for name, command in commands.items():
        if command.returncode != 0:
            lab.understudy("create", name, "--address", f"198.18.1.{name[-1]}")
    wait_whole(lab)
    assert {each["name"] for each in survey(lab)["groups"]} == {"group1", *commands}


@pytest.mark.slow
def test_a_group_is_created_though_the_machines_answer_late(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3)
    services = [lab.machine(f"m{number}").pid for number in (1, 2, 3)]
    for service in services:
        os.kill(service, signal.SIGSTOP)
    threading.Timer(1.5, lambda: [os.kill(each, signal.SIGCONT) for each in services]).start()
    lab.understudy("create", "new", "--address", "198.18.1.1")
    assert {each["name"] for each in survey(lab)["groups"]} == {"group1", "new"}


def test_a_group_is_created_and_its_absence_deletes_nothing(start_lab, data):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=4, zones=0)
    old = draft(lab, name="old.toml")
    words = ["create", "new", "--address", "198.18.0.9", "--set", f'data = ["{data}/new"]']
    assert "make it on one" in refusal(lab, *words)
    (data / "new").mkdir()
    (data / "new/file").write_text("first")
    assert "choose with --from" in refusal(lab, *words)
    assert "ready at 198.18.0.9" in lab.understudy(*words, "--from", "m2").stdout
    assert placement(lab)["new-a"] == "m2" and 'name = "new"' in lab.config.read_text()
    assert "already formed" in refusal(lab, *words)
    lab.addresses.append("198.18.0.9")
    wait_carrying(lab, "g1")
    with lab.connect(7000, group=1, timeout=60) as client:
        assert evaluate(client, f"open('{data}/new/file', 'a').write(' second')") == "7"

        present = draft(lab)
        assert 'lacks the group "new"' in refusal(lab, "apply", old)
        lab.understudy("apply", old, "--accept-removals")
        wait_for(lambda: lab.understudy("status").stdout.count("the file lacks its group") == 3,
                 "its replicas to stop")
        lab.understudy("apply", present)
        wait_whole(lab)
        wait_carrying(lab, "g1")
        assert evaluate(client, f"open('{data}/new/file').read()") == "first second"

    lab.understudy("apply", old, "--accept-removals")
    present.write_text(present.read_text().replace("198.18.0.9", "198.18.0.8"))
    wait_for(lambda: lab.understudy("status").stdout.count("the file lacks its group") == 3,
             "its replicas to stop")
    lab.understudy("apply", present)
    wait_for(lambda: survey(lab)["groups"][1]["primary"], "a primary")
    lab.understudy("restart", "--group", "new")
    wait_whole(lab)
    lab.addresses[1] = "198.18.0.8"
    wait_carrying(lab, "g1")
    with lab.connect(7000, group=1, timeout=60) as client:
        assert evaluate(client, f"open('{data}/new/file').read()") == "first second"


def test_init_does_not_place_a_group_again_while_its_machines_are_silent(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3, spares=3)
    lab.crash("m1", "m2", "m3")
    assert "--accept-silent-machines" in refusal(lab, "init")
    assert "no machine that answers has it" in lab.understudy("status", check=False).stdout
    assert not any(folders_on(lab, f"spare{number}") for number in (1, 2, 3))


def test_a_group_that_was_restored_is_not_served_by_its_old_machines(start_lab, data, tmp_path):
    (data / "report").write_text("old")
    lab = start_fleet(start_lab, EVALUATOR, "never", data=[data], machines=3, spares=6)
    lab.understudy("export", tmp_path / "image", "--image")
    lab.crash("m1", "m2", "m3")
    lab.understudy("init", "--image", tmp_path / "image", "--from", "spare1",
                   "--accept-silent-machines")
    wait_carrying(lab, "g1")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "open('report', 'w').write('new')") == "3"

    # They hear nothing of the restore, and elect a leader.
    old = ["m1", "m2", "m3"]
    for machine in old:
        for spare in range(1, 7):
            lab.cut(source=f"spare{spare}", to=machine)
    lab.start(*old)
    wait_for(lambda: all(each["replicas"][0]["whereabouts"]["is_led"]
                         for each in survey(lab)["machines"][:3] if each["reachable"]), "a leader")
    for _ in range(3):
        lab.crash("g1")
        lab.start("g1")
        wait_carrying(lab, "g1")
        with lab.connect(7000, timeout=60) as client:
            assert evaluate(client, "open('report').read()") == "new"
        assert lab.understudy("exec", "--", "cat", data / "report").stdout == "new"
    lab.heal()
    wait_for(lambda: lab.understudy("status").stdout.count("a later group has its name") == 3,
             "the old replicas to stop")
    assert all(folders_on(lab, machine) for machine in old)


def test_a_restore_that_fails_leaves_the_old_group_as_it_was(start_lab, tmp_path):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3, spares=6)
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
    lab.crash("m1", "m2", "m3")
    assert "is not an image" in refusal(lab, "init", "--image", tmp_path / "typo", "--from",
                                        "spare1", "--accept-silent-machines")
    lab.start("m1", "m2", "m3")
    wait_whole(lab)
    wait_carrying(lab, "g1")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "kept + 1") == "2"


def test_balance_retire_and_move_keep_a_connection(start_lab, data):
    lab = start_fleet(start_lab, EVALUATOR, "never", data=[data], machines=3, spares=3, groups=2)
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "open('file', 'w').write('kept')") == "4"
        before = placement(lab)
        assert "3 move(s) would" in lab.understudy("balance", "--dry-run").stdout
        assert placement(lab) == before
        lab.understudy("balance", timeout=180)
        assert set(Counter(placement(lab).values()).values()) == {1}

        lab.understudy("retire", "m1", timeout=180)
        wait_for(lambda: not folders_on(lab, "m1"), "m1 to delete its replicas")
        name = next(name for name, machine in placement(lab).items() if machine == "spare1")
        assert "it is retired" in refusal(lab, "move", name, "--to", "m1")
        assert "another replica of the group" in refusal(lab, "move", name, "--to", "m2")
        assert "0 move(s)" in lab.understudy("balance").stdout

        lab.understudy("retire", "m1", "--undo")
        lab.wipe("spare1")
        lab.understudy("retire", "spare1", timeout=180)
        wait_whole(lab, without=["spare1"])
        lab.crash("m2", "spare2")
        assert evaluate(client, "open('file').read()") == "kept"


def test_a_dead_replica_moves_to_a_machine_without_a_primary(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3, spares=3)
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
        where = placement(lab)
        lab.understudy("switchover", "--to", "group1-a")
        assert evaluate(client, "kept") == "1"
        lab.crash(where["group1-b"], where["group1-c"])
        wait_for(lambda: not lab.group()["primary"], "the primary to step down")
        spare = where["group1-c"].replace("m", "spare")
        assert "add --dead" in refusal(lab, "move", "group1-c", "--to", spare)
        lab.understudy("move", "group1-c", "--to", spare, "--dead", timeout=120)
        assert evaluate(client, "kept + 1") == "2"


def test_a_mirror_finds_its_group_with_its_own_key(start_lab, data, tmp_path):
    (data / "file").write_text("far")
    lab = start_fleet(start_lab, EVALUATOR, "never", data=[data], machines=6)
    lab.understudy("keygen", "--mirror", "--group", "group1", lab.folder / "mirror.key")
    far = draft(lab, "cluster.key", "mirror.key")
    lab.run(UNDERSTUDY, "mirror", "--config", far, "--state", tmp_path / "far", "--once")
    lab.run(UNDERSTUDY, "export", tmp_path / "out", "--config", far, "--state", tmp_path / "far")
    assert [each.read_text() for each in (tmp_path / "out").rglob("file")] == ["far"]
    assert not any("key" in lab.machine(f"m{number}").log.read_text() for number in range(1, 7))


def test_targets_and_metrics_follow_the_replicas(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, machines=3, set_machine=['metrics = "0.0.0.0:9740"'])
    targets = json.loads(lab.understudy("targets").stdout)
    assert Counter(each["labels"]["node_kind"] for each in targets) == {"machine": 3, "replica": 3}

    def figures(port):
        return lab.run("curl", "-s", "--noproxy", "*", f"http://m1:{port}/metrics",
                       f"http://m2:{port}/metrics").stdout

    lab.crash("m3")
    wait_for(lambda: 'understudy_repair_waits{group="group1"} 1' in figures(9740), "the metric")
    for name in re.findall(r"understudy_\w+", (EXAMPLES / "fleet-alerts.yml").read_text()):
        assert f"\n{name}{{" in figures(9740)
    missing = [float(line.split()[-1]) for line in figures(9741).splitlines()
               if line.startswith("understudy_replica_peer_missing_seconds")]
    assert len(missing) == 2 and min(missing) > 2


def test_with_systemd_it_enables_and_disables_the_packaged_units(start_lab, tmp_path):
    """A stand-in for systemctl takes notes, so no replica starts. The cover is masked."""
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3, spares=1)
    notes = tmp_path / "notes"
    (tmp_path / "systemctl").write_text(f'#!/bin/sh\necho "$@" >> {notes}\n'
                                        'case "$*" in enable*cover*) exit 1; esac\n')
    (tmp_path / "systemctl").chmod(0o755)
    lab.stop("spare1")
    spawn_node(lab, "machine", "spare1", "spare1", "--state", lab.folder / "spare1", "--systemd",
               program=["env", f"PATH={tmp_path}", UNDERSTUDY])
    wait_for(lambda: survey(lab)["machines"][-1]["reachable"], "the service")
    name = next(name for name, machine in placement(lab).items() if machine == "m1")
    assert "yet to start" in refusal(lab, "move", name, "--to", "spare1", "--timeout", 2)
    wait_for(lambda: not survey(lab)["machines"][-1]["replicas"], "it to give the replica up")
    assert notes.read_text().splitlines() == [
        *(f"disable --now understudy-cover@{other}.service"
          for other in placement(lab) if other != name),
        f"enable --now --no-block understudy-cover@{name}.service",
        f"enable --now --no-block understudy-replica@{name}.service",
        f"disable --now understudy-replica@{name}.service"]


def test_exec_lasts_through_a_crash_that_leaves_half_the_machines(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=4, zones=0)
    job = lab.spawn(UNDERSTUDY, "exec", "--config", lab.config, "--", "cat", on="router", text=True,
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    print("first", file=job.stdin, flush=True)
    assert job.stdout.readline() == "first\n"
    where = placement(lab)
    lab.crash(*{"m1", "m2", "m3", "m4"} - set(where.values()), where[lab.primary()])
    assert job.communicate("second\n", timeout=60)[0] == "second\n" and job.returncode == 0


def test_an_edit_is_refused_if_it_would_undo_another(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3)
    first, second = lab.folder / "first.toml", lab.folder / "second.toml"
    for file in first, second:
        file.write_text(lab.understudy("apply", "--show").stdout)
    for old, new in ('"all"', "[7001]"), ("[7001]", "[7002]"):
        first.write_text(first.read_text().replace(old, new))
        lab.understudy("apply", first)
    second.write_text(second.read_text().replace('"never"', '"1h"'))
    assert "has changed since" in refusal(lab, "apply", second)
    assert lab.understudy("apply", "--show").stdout == first.read_text()


def test_one_nodes_trouble_with_a_file_stays_its_own(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3)
    stored = lab.machine("m3").state_folder / ".machine/applied"
    stored.unlink()
    (stored / "in-the-way").mkdir(parents=True)
    assert "2 of 3 machines" in lab.understudy("apply", draft(lab, '"never"', '"1h"')).stdout

    lab.run("ip", "address", "add", "198.18.0.9/32", "dev", "lo", on="g1")
    assert "gateway g1: it cannot carry" in refusal(lab, "create", "new", "--address", "198.18.0.9")
    lab.stop("g1")
    group = '[[group]]\nname = "new"\nvirtual_address = "198.18.0.9"\n[[group]]'
    lab.understudy("apply", draft(lab, "[[group]]", group))
    lab.start("g1")
    wait_for(lambda: survey(lab)["groups"][1]["state"] != "down", "the other group to be carried")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "1") == "1"


def test_a_fleet_of_the_release_before_ids_works_throughout_its_roll(start_lab):
    old = old_programs("0.7.0") / "understudy"
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3, spares=1, program=old)

    def run(program, verb, *words):
        return lab.run(program, verb, "--config", lab.config, *words, on="router",
                       check=verb != "status").stdout

    def roll(*machines):
        for machine in machines:
            lab.crash(machine)
            lab.start(machine, program=UNDERSTUDY)
            wait_whole(lab)

    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
        roll("m2", "m3")
        run(UNDERSTUDY, "create", "mixed", "--address", "198.18.0.8", "--from", "m1")
        run(old, "create", "by-old", "--address", "198.18.0.9", "--from", "m1")
        run(old, "move", next(name for name, machine in placement(lab).items() if machine == "m1"),
            "--to", "spare1")
        roll("m1", "spare1", "g1")
        run(UNDERSTUDY, "create", "new", "--address", "198.18.0.10")
        run(old, "apply")
        wait_whole(lab)
        wait_for(lambda: "4 of 4 machines are well" in run(UNDERSTUDY, "status"), "the machines")
        assert evaluate(client, "kept + 1") == "2"
    assert run(UNDERSTUDY, "exec", "--group", "mixed", "--", "echo", "inside") == "inside\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts file systems")
@pytest.mark.parametrize("mishap", ["silent", "lacks-a-folder"])
def test_create_forms_no_empty_group_in_place_of_the_files(start_lab, tmp_path, mishap):
    usual, own = tmp_path / "srv", tmp_path / "srv-of-m4"
    for folder in usual / "share", usual / "state", own / "share":
        folder.mkdir(parents=True)
    (own / "share/ledger").write_text("precious")
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=4)
    if mishap == "silent":
        (own / "state").mkdir()
    # A lab's machines share their mounts, so this one gets its own.
    program = tmp_path / "understudy-of-m4"
    script = shlex.quote(f'mount --bind {own} {usual} && exec {UNDERSTUDY} "$@"')
    program.write_text(f'#!/bin/sh\nexec unshare --mount sh -c {script} sh "$@"\n')
    program.chmod(0o755)
    lab.crash("m4")
    lab.start("m4", program=program)
    wait_for(lambda: "4 of 4 machines" in lab.understudy("status", check=False).stdout, "m4", 90)
    if mishap == "silent":
        lab.pause("m4")
    done = lab.understudy("create", "share2", "--address", "198.18.0.2", "--set",
                          f'data = ["{usual}/share", "{usual}/state"]', check=False, timeout=300)
    assert "formed with" not in done.stdout and "m4" in done.stderr


def test_a_machine_keeps_a_closed_file_closed(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3)
    text = lab.understudy("apply", "--show").stdout
    file = lab.folder / "closed.toml"
    file.write_text(text.replace("[[group]]", '[[group]]\nenvironment = ["PASSWORD=secret"]'))
    file.chmod(0o600)
    lab.understudy("apply", file)
    stored = lab.machine("m1").state_folder / ".machine/applied"
    assert "PASSWORD=secret" in stored.read_text()
    key = (lab.folder / "cluster.key").stat()
    assert not stored.stat().st_mode & (0o037 | 0o040 & ~key.st_mode)
    assert (stored.stat().st_uid, stored.stat().st_gid) == (key.st_uid, key.st_gid)


@pytest.mark.skipif(os.geteuid() != 0, reason="sets owners")
def test_a_replica_reads_the_applied_file_by_the_rights_that_give_it_the_key(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3)
    replica = survey(lab)["groups"][0]["replicas"][0]
    name, machine = replica["name"], replica["machine"]
    states, key = lab.machine(machine).state_folder, lab.folder / "cluster.key"
    os.chown(key, 1, 4242)
    key.chmod(0o640)
    lab.understudy("apply")
    lab.stop(machine)
    os.kill(replica["pid"], signal.SIGKILL)
    os.chown(states / ".machine/applied", 1, -1)  # The service has another user.
    node = lab.spawn("setpriv", "--bounding-set=-dac_override,-dac_read_search", "--groups=4242",
                     UNDERSTUDY, "replica", "--config", lab.config, "--name", name, "--state",
                     states / name, on=machine, stderr=subprocess.PIPE, text=True)
    assert any("listens on" in line for line in node.stderr)
    node.kill()


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts file systems")
def test_a_gateway_answers_while_its_disk_is_stuck(start_lab, tmp_path):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3, set_gateway=["metrics = 9740"])
    state = lab.machine("g1").state_folder
    lab.stop("g1")
    lab.run("sh", "-ec", 'mkfs.ext4 -q "$1" 32M; mount -o loop "$1" "$0"', state, tmp_path / "disk")
    lab.start("g1")
    wait_for(lambda: fetch(lab, "g1", "/health")[0] == 200, "the gateway", 60)
    lab.run("fsfreeze", "--freeze", state)
    try:
        assert "has yet to store" in lab.understudy("apply").stderr
        wait_for(lambda: fetch(lab, "g1", "/health")[0] == 200, "the gateway's health", 60)
        assert "has yet to store" in survey(lab)["gateways"][0]["trouble"]
    finally:
        lab.run("sh", "-c", 'fsfreeze --unfreeze "$0"; umount -l "$0"', state)
    wait_for(lambda: "has yet to store" not in survey(lab)["gateways"][0].get("trouble", ""),
             "the gateway's disk", 60)


def test_a_mirror_of_0_7_0_takes_the_file_that_apply_shows(start_lab, tmp_path):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3)
    file = lab.folder / "mirror.toml"
    file.write_text(lab.understudy("apply", "--show").stdout)
    lab.run(old_programs("0.7.0") / "understudy", "mirror", "--config", file, "--state",
            tmp_path / "copy", "--once", on="router", timeout=300)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts file systems")
def test_create_does_not_fill_another_groups_volume(start_lab, data, tmp_path, request):
    disk_mib = 600
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3, data=[data],
                      set=['log_size = "32MiB"'])
    for machine in "m1", "m2", "m3":
        folder = lab.machine(machine).state_folder
        lab.crash(machine)
        folder.rename(tmp_path / machine)
        folder.mkdir()
        lab.run("sh", "-ec", f'mount -t tmpfs -o size={disk_mib}M disk "$1"; cp -aT "$0" "$1"',
                tmp_path / machine, folder)
        request.addfinalizer(partial(lab.run, "umount", "-l", folder))
        lab.start(machine)
        wait_whole(lab)

    def measure(field):
        return int(lab.understudy("exec", "--group", "group1", "--", "df", "-m",
                                  f"--output={field}", data, input="").stdout.split()[-1])

    wait_for(lambda: measure("size") < disk_mib, "the smaller disks to count", 60)
    stored_mib = measure("size") * 3 // 4
    lab.understudy("exec", "--", "sh", "-c", f"head -c {stored_mib}M /dev/urandom >{data}/file")
    wait_for(lambda: all(each["reachable"] and each["replicas"][0]["bytes"] >= stored_mib << 20
                         for each in survey(lab)["machines"]), "every machine to know of the file")
    (tmp_path / "other").mkdir()
    (tmp_path / "other/file").write_bytes(os.urandom(stored_mib // 2 << 20))
    done = lab.understudy("create", "share2", "--address", "198.18.0.2", "--from", "m1", "--set",
                          f'data = ["{tmp_path}/other"]', check=False, timeout=300)
    assert "formed with" not in done.stdout and "leave group1 no room" in done.stderr
