"""`namespace move`: what a folder keeps, and that no step loses a write."""

import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.namespaces import describe, member, prepare_member
from harness.shares import PASSWORD, USER

WORK = ["/usr/bin/python3", Path(__file__).with_name("folder_work.py")]
AGENT = UNDERSTUDY.with_name("understudy-folders")
# Their places in shares::Question.
QUESTIONS = {"HasRoom": 4, "Arrive": 10, "Close": 11, "FinishArrival": 13, "Leave": 14}

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="it sets owners")


class Office:
    """group1 has the folders `moving` and `twin`."""

    def __init__(self, start_lab, data, groups=2, samba=False, **options):
        for folder in ("files", "state"):
            (data / folder).mkdir(parents=True)
        self.files = data / "files"
        command = prepare_member(member("smb", data)).command if samba else EVALUATOR
        self.lab = start_lab(command, data=[self.files, data / "state"], groups=groups, **options)
        self.file = self.lab.config.with_name("namespace.toml")
        self.folders = {f"group{number + 1}": [] for number in range(groups)}
        self.folders["group1"] = ["moving", "twin"]
        self.file.write_text(describe("smb" if samba else "nfs", data, self.folders))
        self.namespace("apply")

    def namespace(self, verb, *words, **options):
        return self.lab.understudy(f"namespace {verb}", *words, timeout=300, **options)

    def refusal(self, verb, *words):
        done = self.namespace(verb, *words, check=False)
        assert done.returncode == 1, done.stdout
        return done.stderr

    def places(self):
        return {(each["folder"], each["group"], each["state"], each["moving_to"])
                for each in json.loads(self.namespace("list", "--json").stdout)}

    def shell(self, group, script):
        return self.lab.understudy("exec", "--group", group, "--directory", self.files, "--",
                                   "sh", "-ec", script).stdout

    def start(self, job, *folders, group="group1"):
        return self.lab.spawn(UNDERSTUDY, "exec", "--group", group, "--", *WORK, job,
                              *(self.files / each for each in folders), on="router", text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1)

    def show(self, group, folder, with_times=True):
        found = json.loads(self.start("show", folder, group=group).stdout.read())
        return found if with_times else {path: {**each, "times": 0} for path, each in found.items()}

    def start_churning(self):
        churn = self.start("churn", "moving", "twin")
        assert churn.stdout.readline() == "under way\n"
        return churn

    def check_against_twin(self, churn, group):
        assert int(churn.stdout.read()) >= 100
        assert self.show(group, "moving", False) == self.show("group1", "twin", False)
        assert self.places() == {("moving", group, "open", None), ("twin", "group1", "open", None)}
        for each in self.folders:
            assert self.shell(each, "find ../state/namespace/arriving ../state/namespace/left "
                                    "-mindepth 1") == ""
        assert not any(replica.get("divergences") for each in self.lab.status()["groups"]
                       for replica in each["replicas"])

    def move_until(self, question):
        """Returns the command, once the agent has done that and the command waits to hear so."""
        programs = self.lab.folder / "programs"
        programs.mkdir()
        shutil.copy(UNDERSTUDY, programs)
        (programs / AGENT.name).write_text(
            f'#!/bin/sh\nexec {WORK[0]} {WORK[1]} relay {QUESTIONS[question]} {AGENT} "$@"\n')
        (programs / AGENT.name).chmod(0o755)
        command = self.lab.spawn(programs / "understudy", "namespace", "move", "moving", "--to",
                                 "group2", on="router", stderr=subprocess.PIPE, text=True)
        assert "stuck\n" in iter(command.stderr.readline, "")
        return command


@pytest.mark.slow
def test_a_folder_keeps_all_that_it_holds(start_lab, data):
    office = Office(start_lab, data, groups=3)
    assert office.start("plant", "moving").wait(60) == 0
    office.lab.understudy("quota set", "--group", "group1", "--folder",
                          office.files / "moving/deep", "--files", "5")
    before = office.show("group1", "moving")
    for group in ("group2", "group1", "group3"):
        office.namespace("move", "moving", "--to", group)
        assert office.show(group, "moving") == before
    [quota] = json.loads(office.lab.understudy("quota list", "--group", "group3",
                                               "--json").stdout)["folders"]
    assert (quota["path"], quota["files_limit"]) == (f"{office.files}/moving/deep", 5)
    assert "moving is in group3, and stays there" in office.namespace("apply").stdout
    for group in ("group1", "group2"):
        assert office.shell(group, "readlink moving") == ".groups/198.18.0.3/moving\n"


def test_a_move_under_changes_outlives_both_primaries(start_lab, data):
    office = Office(start_lab, data)
    office.shell("group1", "head -c 100M /dev/urandom > moving/ballast; cp moving/ballast twin")
    churn = office.start_churning()
    command = office.lab.spawn(UNDERSTUDY, "namespace", "move", "moving", "--to", "group2",
                               on="router")
    wait_for(lambda: office.shell("group2", "find ../state -name ballast"), "the copy", 120)
    office.lab.crash(office.lab.primary(0), office.lab.primary(1))
    assert command.wait(300) == 0
    office.check_against_twin(churn, "group2")


@pytest.mark.slow
def test_a_last_pass_carries_each_kind_of_change(start_lab, data):
    """The first pass has been made when each file changes, and no date shows that it has."""
    office = Office(start_lab, data)
    changes = {"tail": "truncate -s 1M $f; truncate -s 2100000 $f",
               "last-block": "truncate -s 2M $f; truncate -s 2100000 $f",
               "part": "truncate -s 2097200 $f; truncate -s 2100000 $f",
               "middle": "fallocate -p -o 8192 -l 1500000 $f", "shorter": "truncate -s 5000 $f",
               "byte": "echo | dd of=$f bs=1 seek=1500000 conv=notrunc status=none",
               "linked": "ln $f $f.too", "kind": "rm $f; mkdir $f"}
    office.shell("group1", f"for f in {' '.join(changes)}; do head -c 2100000 /dev/urandom > "
                           "moving/$f; touch -d @1 moving/$f; done")
    command = office.move_until("HasRoom")
    for name, script in changes.items():
        office.shell("group1", f"f=moving/{name}; {script}; touch -d @1 $f")
    before = office.show("group1", "moving")
    office.shell("group2", "touch /run/go-on")
    assert command.wait(120) == 0
    assert office.show("group2", "moving") == before


@pytest.mark.slow
@pytest.mark.parametrize("question", QUESTIONS)
def test_a_move_whose_command_has_died_is_finished_by_the_next(start_lab, data, question):
    office = Office(start_lab, data)
    churn = office.start_churning()
    command = office.move_until(question)
    command.kill()
    if question in ("Close", "FinishArrival", "Arrive"):
        churn.wait(60)
        assert ("moving", "group1", "closed", "group2") in office.places()
    if question in ("Arrive", "Leave"):  # It is in use in its new group.
        office.shell("group2", "echo later > moving/later")
        office.shell("group1", "echo later > twin/later")
    office.lab.crash("a1", "b1", "c1", "a2", "b2", "c2")
    office.lab.start()
    office.lab.wait_ready(120)
    office.namespace("move", "moving", "--to", "group2")
    office.check_against_twin(churn, "group2")


@pytest.mark.slow
def test_nothing_reaches_into_a_closed_folder_or_one_that_has_left(start_lab, data):
    office = Office(start_lab, data)
    calls = office.start("try_calls", "moving")

    def expect(outcome):
        print(file=calls.stdin)
        outcomes = json.loads(calls.stdout.readline())
        assert outcomes == dict.fromkeys(outcomes, outcome)

    expect("done")
    office.move_until("Close").kill()
    expect("EBUSY")
    office.lab.understudy("restart", "--group", "group1")
    expect("EBUSY")
    assert office.shell("group1", "ls; ! mv moving other; ! cat moving/file") == "moving\ntwin\n"
    assert "was interrupted" in office.refusal("apply")
    office.namespace("move", "moving", "--to", "group1")
    expect("done")
    office.namespace("move", "moving", "--to", "group2")
    expect("ESTALE")


@pytest.mark.slow
@pytest.mark.parametrize("ending", ["given up", "finished", "restarted"])
def test_samba_gives_no_wrong_answer_about_a_closed_folder(start_lab, ending):
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        office = Office(start_lab, Path(folder) / "data", samba=True)
        office.shell("group1", "chmod 777 moving twin; touch moving/first moving/second")

        def ask(script):
            return office.lab.spawn("smbclient", "//group1/office", "-U", f"{USER}%{PASSWORD}",
                                    "-t", 120, "-c", script, stdout=subprocess.PIPE, text=True)

        office.move_until("Close").kill()
        askers = [ask(r"ls moving\*"), ask(r"allinfo moving\second")]
        wait_for(lambda: "closed for a move" in office.lab.understudy("status", check=False).stdout,
                 "a call to meet the closed folder")
        answer = ask(r"put /etc/passwd twin\file; ls").communicate(timeout=60)[0]
        assert "moving" in answer and "NT_STATUS" not in answer
        assert all(each.poll() is None for each in askers)
        if ending == "restarted":
            office.lab.understudy("restart", "--group", "group1")
        office.namespace("move", "moving", "--to", "group2" if ending == "finished" else "group1")
        for each, right in zip(askers, ["second", "write_time"]):
            answer = each.communicate(timeout=60)[0]
            assert right in answer or (ending != "given up" and "NT_STATUS_CONNECTION" in answer)
        assert "second" in ask(r"ls moving\*").communicate(timeout=60)[0]


@pytest.mark.slow
def test_a_save_that_a_move_cuts_short_leaves_its_old_version(start_lab, data):
    office = Office(start_lab, data)
    office.shell("group1", "seq 100000 > moving/report")
    with office.lab.connect(7000, timeout=60) as server:
        evaluate(server, f"os.open('{office.files}/moving/report', os.O_WRONLY | os.O_TRUNC)")
        said = office.namespace("move", "moving", "--to", "group2").stderr
    assert "1 file(s) were being saved" in said
    office.shell("group1", "seq 100000 | cmp - .snapshots/rescued/*report*")


@pytest.mark.slow
def test_a_folder_is_not_opened_without_the_word_of_its_target(start_lab, data):
    office = Office(start_lab, data)
    office.shell("group1", "echo kept > moving/file")
    office.move_until("Arrive").kill()
    office.file.write_text(describe("nfs", data, {"group1": []}))
    assert "--accept-data-loss" in office.refusal("move", "moving", "--to", "group1")
    office.namespace("move", "moving", "--to", "group1", "--accept-data-loss")
    assert office.shell("group1", "cat moving/file") == "kept\n"


@pytest.mark.slow
def test_what_cannot_move_stays_open_and_whole(start_lab, data):
    office = Office(start_lab, data, set=['volume_limit = "64MiB"'])
    words = "move", "moving", "--to", "group2"
    assert 'no group has a folder "other"' in office.refusal("move", "other", "--to", "group2")
    assert "is not at the top" in office.refusal("move", "moving/a", "--to", "group2")
    assert 'no group "group9"' in office.refusal("move", "moving", "--to", "group9")
    office.shell("group1", "head -c 30M /dev/urandom > twin/file; ln twin/file moving/file")
    assert "file has a hard link outside" in office.refusal(*words)
    office.shell("group1", "rm twin/file")
    office.shell("group2", "head -c 40M /dev/urandom > ballast")
    assert '"moving" stays in group1' in office.refusal(*words)
    office.shell("group2", "head -c 10M /dev/urandom >> ballast; rm ballast")
    before = office.show("group1", "moving")
    with office.lab.connect(7000, timeout=60) as server:
        mapping = f"__import__('mmap').mmap(os.open('{office.files}/moving/file', 2), 1)"
        evaluate(server, f"globals().update(kept={mapping})")
        assert "has mapped" in office.refusal(*words)
        evaluate(server, "kept.close()")
    office.namespace(*words)
    assert office.show("group2", "moving") == before


@pytest.mark.slow
def test_an_old_file_misleads_nobody(start_lab, data):
    office = Office(start_lab, data, groups=3)
    office.namespace("move", "moving", "--to", "group3")
    office.file.write_text(describe("nfs", data, {"group1": ["moving"], "group2": []}))
    assert "which is no group of this file" in office.refusal("apply")
    office.file.write_text(describe("nfs", data, office.folders))
    office.shell("group2", "rm twin; mkdir twin")
    assert 'have a folder "twin"' in office.refusal("apply")
    office.shell("group2", "rmdir twin")
    office.shell("group3", "rmdir moving")
    office.file.write_text(describe("nfs", data, dict.fromkeys(office.folders, [])))
    office.namespace("apply")
    assert [office.shell(group, "ls") for group in office.folders] == ["twin\n"] * 3


@pytest.mark.slow
def test_status_names_the_busiest_folders(start_lab, data):
    office = Office(start_lab, data)
    office.shell("group1", "mkdir -p moving/inner \"$(printf 'odd\\377')\"")

    def folders():
        group = office.lab.led_group()
        return next(each["busiest_folders"] for each in group["replicas"]
                    if each["name"] == group["primary"])

    with office.lab.connect(7000, timeout=60) as server:
        def work():
            for name, size in {"moving/inner/a": 4000, "moving/b": 4000, "odd\\udcff/c": 9}.items():
                evaluate(server, f"open('{office.files}/{name}', 'wb').write(bytes({size}))")
            found = folders()
            return len(found) == 2 and found[1]["requests_per_second"] > 5 and found

        busy, other = wait_for(work, "the figures", 120)
    assert busy["path"] == f"{office.files}/moving"
    assert busy["requests_per_second"] == pytest.approx(2 * other["requests_per_second"], rel=0.1)
    assert busy["bytes_per_second"] == pytest.approx(2000 * busy["requests_per_second"], rel=0.1)
    assert f"{office.files}/moving " in office.lab.understudy("status", check=False).stdout
    wait_for(lambda: not folders(), "the figures to go", 120)
