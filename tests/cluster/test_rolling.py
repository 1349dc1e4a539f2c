"""`understudy roll`, and upgrades from earlier releases and to a stand-in for the next."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest
from evaluator import EVALUATOR, evaluate
from fleets import start_fleet, wait_whole
from harness.lab import UNDERSTUDY, wait_for
from harness.load import Load
from harness.recovery import copies_made_by, replica, wait_for_checkpoints
from harness.rolling import next_release, restart_command, roll
from harness.servers import diod
from harness.shares import SHARES
from upgrading import old_programs
from viewing import inside, mount, needs_fuse, serve, wait_for_text

LOADS = {"diod": dict(connections=20), "samba": dict(connections=10, requests=200, sign=True)}


@pytest.fixture(params=LOADS)
def file_server(request):
    if request.param == "samba" and os.getuid() != 0:
        pytest.skip("smbd changes user")
    # Unlike pytest's own folders, this one can be opened to the share's users.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        yield {**SHARES, "diod": diod}[request.param](Path(folder)), LOADS[request.param]


def run_inside(lab, script, program=UNDERSTUDY):
    return lab.run(program, "exec", "--config", lab.config, "--", "sh", "-ec", script, on="router",
                   stdin=subprocess.DEVNULL, timeout=300).stdout


def move_to_the_newer_runtime(lab, server):
    files = server.data / "share" if server.protocol == "smb" else server.data
    listing = f"cd {files} && find . -type f -exec md5sum {{}} + | sort"
    before = run_inside(lab, f"cp /bin/sh {files}/kept && {listing}")
    assert "has moved from runtime" in lab.understudy("restart", "--timeout", 120,
                                                      timeout=300).stdout
    assert run_inside(lab, listing) == before
    for node in lab.nodes():
        # Earlier releases say "not running, or has diverged" of a server that has yet to start.
        assert not re.search("(?<!running, or has )diverged|cannot decode|there differs",
                             node.log.read_text())


def test_a_file_server_under_load_rolls_there_and_half_way_back(start_lab, file_server):
    (server, options), newer = file_server, next_release()
    lab = start_lab(server, gateways=2)
    with Load(lab, server, warm_up=0, patience=120, **options) as load:
        for program, names in ((newer, "b g2 a"), (UNDERSTUDY, "a b g2"), (newer, "g1 c a g2 b")):
            for name in names.split():
                roll(lab, program, name)
                load.wait_until_flowing(timeout=120)
        load.finish().check(max_pause_ms=float("inf"))
    assert not run_inside(lab, "uname -r", newer).endswith("-next\n")
    move_to_the_newer_runtime(lab, server)
    assert run_inside(lab, "uname -r").endswith("-next\n")


def borrow_an_image(lab, name):
    """It is kept only once a sweep on both replicas has agreed."""
    before = replica(lab, name)["checkpoint"]["borrowed"]

    def has_borrowed():
        if lab.primary() != name:
            lab.understudy("switchover", "--to", name, check=False)
        return replica(lab, name).get("checkpoint", {}).get("borrowed", 0) > before

    wait_for(has_borrowed, f"{name} to borrow an image", 180)


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0", "0.7.0"])
def test_a_file_server_under_load_rolls_from_a_release_through_faults(start_lab, file_server,
                                                                      release):
    (server, options), older = file_server, old_programs(release) / "understudy"
    lab = start_lab(server, gateways=2, program=older, set=['log_size = "256MiB"'])

    def bring_back(name, program):
        lab.start(name, program=program)
        lab.wait_ready(180)
        load.wait_until_flowing(timeout=120)

    with Load(lab, server, warm_up=0, patience=120, **options) as load:
        # In each half, b is the only replica of its release.
        for rolls in ({UNDERSTUDY: "g2 b"}, {UNDERSTUDY: "a c", older: "g2 b"}):
            for program, names in rolls.items():
                roll(lab, program, *names.split())
            borrow_an_image(lab, "b")
            lab.crash("b")
            load.wait_until_flowing(timeout=120)
            bring_back("b", program)
            copies = len(copies_made_by(lab, "b"))
            lab.wipe("b")
            wait_for_checkpoints(lab, timeout=180)
            bring_back("b", program)
            assert len(copies_made_by(lab, "b")) > copies
        roll(lab, UNDERSTUDY, "g1", "b", "g2")
        load.finish().check(max_pause_ms=float("inf"))
    move_to_the_newer_runtime(lab, server)


def test_a_loaded_fleet_and_its_far_copy_roll_from_a_release_and_half_way_back(start_lab, data,
                                                                               tmp_path):
    server, older = diod(data), old_programs("0.7.0") / "understudy"
    lab = start_fleet(start_lab, server, "never", machines=3, spares=1, gateways=2, program=older)

    def boot(program, *names):
        for name in names:
            lab.crash(name)
            lab.start(name, program=program)
            wait_whole(lab, timeout=180)
            load.wait_until_flowing(timeout=120)

    def take_round(program):
        run_inside(lab, f"echo {program} >>{data}/programs", program)
        lab.run(program, "mirror", "--config", lab.config, "--state", tmp_path / "far", "--once",
                on="router", timeout=180)

    with Load(lab, server, warm_up=0, patience=120, **LOADS["diod"]) as load:
        take_round(older)
        boot(UNDERSTUDY, "m1", "g2", "m2")
        take_round(UNDERSTUDY)
        boot(older, "m1", "g2", "m2")
        take_round(older)
        boot(UNDERSTUDY, "g1", "m3", "m2", "g2", "m1", "spare1")
        lab.understudy("retire", "m1", timeout=300)
        wait_whole(lab, without=["m1"], timeout=180)
        take_round(UNDERSTUDY)
        load.finish().check(max_pause_ms=float("inf"))
    move_to_the_newer_runtime(lab, server)
    lab.understudy("export", "--state", tmp_path / "far", tmp_path / "exported")
    programs = tmp_path / "exported" / data.relative_to("/") / "programs"
    assert programs.read_text().split() == [str(older), str(UNDERSTUDY)] * 2


@needs_fuse
def test_copies_exports_and_views_work_across_releases(start_lab, data, tmp_path):
    newer = next_release()
    lab = start_lab(EVALUATOR, data=data)
    mount(lab, tmp_path / "view")
    viewed = inside(lab, tmp_path / "view" / data.relative_to("/") / "file")

    def check(text, program, source):
        serve(lab, f"open('file', 'w').write('{text}')")
        wait_for_text(viewed, text)
        lab.run(program, "export", "--config", lab.config, "--from", source, tmp_path / text,
                on="router")
        assert (tmp_path / text / data.relative_to("/") / "file").read_text() == text

    lab.wipe("c")
    roll(lab, newer, "c")
    check("newer-source", UNDERSTUDY, "c")
    check("older-source", newer, "b")
    roll(lab, newer, "a", "b")
    lab.wipe("c")
    roll(lab, UNDERSTUDY, "c")
    roll(lab, newer, "c")
    assert "has moved from runtime" in lab.understudy("restart").stdout
    check("newer-runtime", UNDERSTUDY, "c")


def test_a_replica_that_goes_back_too_late_is_unfit_and_harms_nothing(start_lab):
    newer = next_release()
    lab = start_lab(EVALUATOR, program=newer)
    with lab.connect(7000, timeout=60) as connection:
        evaluate(connection, "(secret := 42)")
        lab.stop("c")
        lab.start("c", program=UNDERSTUDY)
        wait_for(lambda: "cannot run: install" in replica(lab, "c")["why"], "the reason", 60)
        refused = lab.understudy("roll", "a", "--timeout", 1, "--", "true", check=False)
        assert refused.returncode == 1 and 'cannot spare a, since "' in refused.stderr

        wait_for(lambda: replica(lab, "c").get("counts"), "its vote", 60)
        lab.crash("a")
        assert evaluate(connection, "secret") == "42"


def test_two_rolls_at_once_take_turns(start_lab, tmp_path):
    lab = start_lab(EVALUATOR)
    alone = ["sh", "-c", 'mkdir "$0" && "$@" && rmdir "$0"', tmp_path / "turn"]
    rolls = [lab.spawn(UNDERSTUDY, "roll", "--config", lab.config, lab.machine(name).address, "--",
                       *alone, *restart_command(lab, name, UNDERSTUDY), on="router")
             for name in "ab"]
    assert [each.wait(300) for each in rolls] == [0, 0]

    for words, complaint in ((["nobody"], "no replica or gateway"),
                             (["a"], "is on another machine"),
                             (["a", "--", "false"], "false exited with status 1")):
        failed = lab.understudy("roll", *words, check=False, timeout=300)
        assert failed.returncode == 1 and complaint in failed.stderr
    assert not any(each.get("draining") for each in lab.group()["replicas"])


def test_a_roll_restarts_a_fleets_service_even_where_it_has_no_replica(start_lab, tmp_path):
    lab = start_fleet(start_lab, EVALUATOR, "never", machines=3, spares=1)
    (tmp_path / "systemctl").write_text(f'#!/bin/sh\necho "$@" >{tmp_path}/asked; exit $FAILS\n')
    (tmp_path / "systemctl").chmod(0o755)

    def units_restarted_on(machine, fails):
        done = lab.run("env", f"PATH={tmp_path}", f"FAILS={fails}", UNDERSTUDY, "roll", machine,
                       on=machine, check=False, timeout=300)
        assert done.returncode == fails, done.stderr
        return [unit.split("@")[0] for unit in (tmp_path / "asked").read_text().split()[1:]]

    assert units_restarted_on("spare1", 0) == ["understudy-machine"]
    assert units_restarted_on("m1", 1) == ["understudy-machine", "understudy-replica"]


def test_init_refuses_a_runtime_that_a_peer_cannot_run(start_lab):
    lab = start_lab(EVALUATOR)
    lab.wipe("a", "b", "c", "g1")
    lab.start("a", "g1")
    lab.start("b", "c", program=old_programs("0.5.0") / "understudy")
    refusal = lab.understudy("init", "--timeout", 20, check=False)
    assert refusal.returncode == 1 and "an earlier release than" in refusal.stderr
    assert not replica(lab, "a").get("formed")
