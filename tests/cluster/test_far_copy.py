"""A mirror keeps a group's files at another site, and `promote` serves them from there."""

import itertools
import json
import os
import re
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.samba import Client, prepare, smbclient, wait_until_serving
from operating import editing, fetch
from test_recovery_last_copy import spoil


def mirror(lab, state, *words, **options):
    return lab.understudy("mirror", "--state", state, *words, **options)


def start_mirror(lab, state, *words, config=None):
    with open(lab.folder / "mirror.log", "a") as log:
        return lab.spawn(UNDERSTUDY, "mirror", "--config", config or lab.config, "--state", state,
                         "--every", "1s", "--name", "far", *words, on="router", stdout=log,
                         stderr=log)


def rounds(lab, state):
    listed = mirror(lab, state, "--list", "--json", check=False)
    return json.loads(listed.stdout)["rounds"] if listed.returncode == 0 else []


def await_round(lab, state):
    """One that has all that was written before this call."""
    now = time.time()
    return wait_for(lambda: [each for each in rounds(lab, state) if each["time"] > now],
                    "a round", 120)[0]


def empty_site(lab):
    """Returns the folder of its first replica."""
    lab.wipe(*"abc")
    return lab.machine("a").state_folder


def start_site(lab):
    lab.start(*"abc")
    lab.wait_ready(120)


def run(lab, script):
    return lab.understudy("exec", "--", "sh", "-ec", script, input="").stdout


def exported(lab, state, file, *words):
    with tempfile.TemporaryDirectory(dir=lab.folder) as target:
        lab.understudy("export", target, "--state", state, *words)
        return Path(f"{target}{file}").read_bytes()


@pytest.mark.skipif(os.getuid() != 0, reason="smbd changes user")
def test_an_smb_client_finds_one_recent_moment_after_the_site_is_destroyed(start_lab):
    with tempfile.TemporaryDirectory() as folder:
        share = prepare(Path(folder))
        near, far = start_lab(**share), start_lab(**share)
        copy = empty_site(far)
        wait_until_serving(near)
        client, confirmed = Client(near, 0), []

        def save_in_order():
            try:
                while True:
                    file = client.open(f"saved{len(confirmed)}")
                    client.session.writeFile(client.tree, file, b"%d" % len(confirmed) * 999)
                    client.session.closeFile(client.tree, file)
                    confirmed.append(time.time())
            except Exception:  # The site is gone.
                return

        saver = threading.Thread(target=save_in_order)
        saver.start()
        running = start_mirror(near, copy)
        await_round(near, copy)
        near.crash("primary")
        wait_for(lambda: len(confirmed) > 50, "saves")
        await_round(near, copy)
        near.wipe(*"abc")
        client.socket.shutdown(2)
        saver.join()
        running.kill(), running.wait()

        latest = rounds(near, copy)[-1]
        asked = far.understudy("promote", "--state", copy, check=False, input="")
        assert "lacks whatever was written since" in asked.stdout
        assert "nothing was changed" in asked.stderr
        far.understudy("promote", "--state", copy, "--accept-data-loss")
        start_site(far)
        wait_until_serving(far)
        with tempfile.TemporaryDirectory() as here:
            far.run(*smbclient(f"lcd {here}; prompt; mget saved*"), timeout=120)
            found = {int(file.name[5:]): file.read_bytes() for file in Path(here).iterdir()}
    assert sorted(found) == list(range(len(found)))
    whole = [number for number, content in found.items() if content == b"%d" % number * 999]
    assert len(whole) >= len(found) - 1 and found[max(found)] in (b"", b"%d" % max(found) * 999)
    assert len(whole) >= sum(when < latest["time"] for when in confirmed) >= 50


def test_a_drill_of_an_earlier_round_has_snapshots_and_quotas_and_the_mirror_runs_on(
        start_lab, data, tmp_path):
    near, far = start_lab(EVALUATOR, data=[data]), start_lab(EVALUATOR, data=[data])
    copy, drill = tmp_path / "copy", empty_site(far)
    run(near, f"echo first >{data}/report")
    snapshot = near.understudy("snapshot take").stdout.strip()
    near.understudy("quota set", "--folder", data, "--size", "77MiB")
    run(near, f"echo second >{data}/report")
    start_mirror(near, copy, "--keep", "1s:150")
    good = await_round(near, copy)["round"]
    run(near, f"echo ransom >{data}/report")
    await_round(near, copy)

    far.understudy("promote", "--state", copy, "--round", good, "--into", drill)
    start_site(far)
    assert run(far, f"cat {data}/report {data}/.snapshots/{snapshot}/report") == "second\nfirst\n"
    assert "77" in far.understudy("quota list").stdout
    with far.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 5)") == "5"
        far.crash("primary")
        assert evaluate(client, "kept") == "5"

    run(near, f"echo third >{data}/report")
    await_round(near, copy)
    assert exported(near, copy, data / "report") == b"third\n"
    assert exported(near, copy, data / "report", "--round", good) == b"second\n"


def test_going_back_moves_only_what_changed_and_the_sites_never_mix(start_lab, data):
    (data / "large").write_bytes(os.urandom(48 << 20))
    near, far = start_lab(EVALUATOR, data=[data]), start_lab(EVALUATOR, data=[data])
    copy, home = empty_site(far), near.machine("a").state_folder
    mirror(near, copy, "--once", timeout=300)
    run(near, f"echo old site >{data}/report")
    near.stop(*"abc")
    far.understudy("promote", "--state", copy, "--accept-data-loss")
    start_site(far)
    run(far, f"echo far site >{data}/news")

    assert "add --adopt" in mirror(far, home, "--once", check=False).stderr
    assert exported(near, home, data / "report") == b"old site\n"
    took, unit = re.search(r"took ([\d.]+) (\w+)", mirror(far, home, "--adopt").stdout).groups()
    assert unit != "GiB" and (unit != "MiB" or float(took) < 24)
    refused = near.understudy("replica", "--name", "a", "--state", home, check=False)
    assert "holds a far copy" in refused.stderr
    far.stop(*"abc")
    near.wipe("b", "c")
    near.understudy("promote", "--state", home, "--accept-data-loss")
    start_site(near)
    assert run(near, f"ls {data}") == "large\nnews\n"


def test_a_promotion_that_is_killed_at_any_step_leaves_every_round_or_the_new_group(
        start_lab, data, tmp_path):
    lab, original = start_lab(EVALUATOR, data=[data]), tmp_path / "original"
    for word in "first", "second":
        run(lab, f"echo {word} >{data}/report")
        mirror(lab, original, "--once", "--keep", "1s:9")
        time.sleep(1)
    home = empty_site(lab)
    promote = [UNDERSTUDY, "promote", "--config", lab.config, "--state", home, "--round", "1",
               "--accept-data-loss"]
    ended = []
    for step in itertools.count(1):
        shutil.rmtree(home, ignore_errors=True)
        shutil.copytree(original, home)
        killer = ["strace", "-o", os.devnull, "-e", f"inject=fsync:signal=KILL:when={step}"]
        if subprocess.run([*killer, *promote], capture_output=True).returncode == 0:
            break
        ended.append(not rounds(lab, home))
        if not ended[-1]:
            assert exported(lab, home, data / "report") == b"second\n"
            assert exported(lab, home, data / "report", "--round", 1) == b"first\n"
            subprocess.run(promote, check=True, capture_output=True)
        if ended.count(True) == 1 or ended[-2:] == [False]:
            start_site(lab)
            assert run(lab, f"cat {data}/report") == "first\n"
            empty_site(lab)
    assert ended == sorted(ended) and ended.count(False) > 8 and ended[-1]


@pytest.mark.parametrize("cure", ["promote", "keep fewer"])
def test_a_full_disk_costs_no_round_and_can_be_left(start_lab, data, tmp_path, cure):
    lab, disk = start_lab(EVALUATOR, data=[data]), tmp_path / "disk"
    disk.mkdir()
    lab.run("mount", "-t", "tmpfs", "-o", "size=150m", "small", disk, on="router")
    for taken in range(20):
        run(lab, f"dd if=/dev/urandom of={data}/large bs=1M count=20 conv=notrunc;"
                 f"echo {taken} >{data}/count; sleep 1")
        done = mirror(lab, disk / "copy", "--once",
                      *["--keep", "1s:50"] * (taken == 0), check=False)
        if done.returncode:
            break
    assert "No space left" in done.stderr and len(rounds(lab, disk / "copy")) == taken > 1
    if cure == "promote":
        lab.understudy("promote", "--state", disk / "copy", "--accept-data-loss")
    else:
        mirror(lab, disk / "copy", "--once", "--keep", "1s:1")
    assert int(exported(lab, disk / "copy", data / "count")) == taken - (cure == "promote")


def test_a_replicas_folder_is_adopted_only_for_another_group_that_serves(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data])
    home = lab.machine("a").state_folder
    lab.stop("a")
    lab.primary()
    assert "the very group" in mirror(lab, home, "--adopt", check=False).stderr
    lab.stop("b", "c")
    assert "answers" in mirror(lab, home, "--adopt", check=False).stderr
    assert (home / "log").exists()


def test_a_mistaken_init_cannot_erase_the_copy(start_lab, data, tmp_path):
    lab, copy = start_lab(EVALUATOR, data=[data]), tmp_path / "copy"
    run(lab, f"echo precious >{data}/report")
    mirror(lab, copy, "--once")
    empty_site(lab)
    lab.start(*"abc")
    lab.understudy("init", timeout=300)
    assert "another group" in mirror(lab, copy, "--once", "--keep", "1s:1", check=False).stderr
    running = start_mirror(lab, copy)
    wait_for(lambda: "its mirror says: the replicas now hold another group"
             in lab.understudy("status", check=False).stdout, "the new group to hear of it", 60)
    running.kill(), running.wait()
    assert exported(lab, copy, data / "report") == b"precious\n"
    mirror(lab, copy, "--adopt", "--keep", "1s:9")
    mirror(lab, copy, "--once")
    assert exported(lab, copy, data / "report", "--round", 1) == b"precious\n"


def test_its_key_reads_the_files_and_does_nothing_else(start_lab, data, tmp_path):
    lab, copy = start_lab(EVALUATOR, data=[data]), tmp_path / "copy"
    run(lab, f"echo hello >{data}/report")
    key = tmp_path / "mirror.key"
    lab.understudy("keygen", "--mirror", key)
    own_file = lab.config.read_text()
    with editing(lab) as config:
        config["key_file"] = str(key)
    mirror(lab, copy, "--once")
    assert "serves only for `understudy mirror`" in lab.understudy("status", check=False).stderr

    key.write_text(key.read_text().rpartition(":")[2])  # As if it were the cluster's.
    for verb, *words in (["exec", "--", "rm", data / "report"], ["restart"], ["switchover"],
                         ["snapshot take"], ["mirror", "--forget", "far"], ["drain", "a"]):
        done = lab.understudy(verb, *words, check=False, input="")
        assert done.returncode == (125 if verb == "exec" else 1), (verb, done.stderr)
        assert "can only read" in done.stderr, (verb, done.stderr)
    lab.config.write_text(own_file)
    assert run(lab, f"cat {data}/report") == "hello\n"
    assert exported(lab, copy, data / "report") == b"hello\n"


def test_the_group_reports_the_age_through_restarts_until_it_is_told_to_forget(
        start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])

    def known():
        status = json.loads(lab.understudy("status", "--json", check=False).stdout)
        return status["groups"][0]["mirrors"]

    running = start_mirror(lab, tmp_path / "copy")
    wait_for(known, "a report", 60)
    await_round(lab, tmp_path / "copy")
    running.kill(), running.wait()
    died = time.time()
    with editing(lab) as config:
        config["group"][0]["replicas"][0]["metrics"] = 9740
    lab.stop(*"abc")
    start_site(lab)
    least = time.time() - died
    assert [each["age_s"] > least for each in known()] == [True]
    assert "far copy on far: about" in lab.understudy("status").stdout
    metrics = fetch(lab, "a", "/metrics")[1]
    assert re.search(r'understudy_mirror_age_seconds{.*mirror="far"} \d', metrics)
    lab.understudy("mirror", "--forget", "far")
    assert known() == []


def test_the_scrub_mends_the_latest_round_and_tells_of_an_earlier_one(start_lab, data, tmp_path):
    old, new = os.urandom(50_000), os.urandom(50_000)
    (data / "gone").write_bytes(old)
    (data / "kept").write_bytes(new)
    lab, copy = start_lab(EVALUATOR, data=[data]), tmp_path / "copy"
    mirror(lab, copy, "--once")
    run(lab, f"rm {data}/gone")
    for name in "abc":
        lab.understudy("export", tmp_path / name, "--from", name)
    for content in old, new:
        spoil(copy / "volume/files", content[:64])
    start_mirror(lab, copy)
    wait_for(lambda: "has 1 damaged blocks" in lab.understudy("status", check=False).stdout,
             "the damage to be told", 120)
    assert exported(lab, copy, data / "kept") == new


def test_a_round_is_taken_from_another_replica_than_one_with_a_bad_block(start_lab, data, tmp_path):
    lab, copy = start_lab(EVALUATOR, data=[data]), tmp_path / "copy"
    run(lab, f"head -c 50000 /dev/urandom >{data}/report")
    backup = lab.backups()[0]
    lab.understudy("export", tmp_path / "one", "--from", backup)
    report = Path(f"{tmp_path}/one{data}/report").read_bytes()
    spoil(lab.machine(backup).state_folder / "volume/files", report[:64])
    mirror(lab, copy, "--once")
    assert exported(lab, copy, data / "report") == report


def test_a_promotion_says_what_it_would_lose_and_a_drill_can_be_run_again(
        start_lab, data, tmp_path):
    lab, copy, drill = start_lab(EVALUATOR, data=[data]), tmp_path / "copy", tmp_path / "drill"
    for _ in range(2):
        run(lab, f"echo sound >{data}/note; head -c 50000 /dev/urandom >{data}/ledger; sleep 1")
        mirror(lab, copy, "--once", "--keep", "1s:9")
    promote = ["promote", "--state", copy, "--accept-data-loss"]
    with editing(lab) as config:
        config["group"][0]["data"] = [str(data / "part")]
    assert f"data folders {data}, and" in lab.understudy(*promote, check=False).stderr
    with editing(lab) as config:
        config["group"][0]["data"] = [str(data)]

    spoil(copy / "volume/files", exported(lab, copy, data / "ledger")[:64])
    for words in [], ["--into", drill], ["--into", drill]:
        refused = lab.understudy(*promote, *words, check=False)
        assert refused.returncode == 1 and f"damaged blocks, in {data}/ledger" in refused.stderr
    assert len(rounds(lab, copy)) == 2
    again = [UNDERSTUDY, *promote, "--config", lab.config, "--into", drill, "--skip-damaged"]
    killer = ["strace", "-o", os.devnull, "-P", drill / "mirror", "-e",
              "inject=unlink,unlinkat:signal=KILL"]
    assert subprocess.run([*killer, *again], capture_output=True).returncode != 0
    subprocess.run(again, check=True, capture_output=True)
    assert exported(lab, drill, data / "note", "--checkpoint-only", "--path",
                    data / "note") == b"sound\n"


@pytest.mark.parametrize("is_in_place", [True, False])
def test_a_round_whose_own_records_are_damaged_serves_once_it_is_promoted(start_lab, data, tmp_path,
                                                                          is_in_place):
    (data / "note").write_text("sound")
    lab, copy = start_lab(EVALUATOR, data=[data]), tmp_path / "copy"
    mirror(lab, copy, "--once")
    home = empty_site(lab)
    spoil(copy / "volume/files", b"understudy.data")
    promote = ["promote", "--state", copy, "--accept-data-loss"]
    assert "--skip-damaged" in lab.understudy(*promote, check=False).stderr
    shutil.rmtree(home, ignore_errors=True)
    into = [] if is_in_place else ["--into", home]
    assert "host_name" in lab.understudy(*promote, *into, "--skip-damaged").stderr
    if is_in_place:
        shutil.move(copy, home)
    start_site(lab)
    assert run(lab, f"cat {data}/note") == "sound"


def test_the_way_back_spares_another_groups_folder_and_status_the_promoted_one(
        start_lab, data, tmp_path):
    lab, other = start_lab(EVALUATOR, data=[data]), tmp_path / "other"
    home = lab.machine("a").state_folder
    lab.stop("a")
    lab.primary()
    mirror(lab, other, "--once")
    lab.understudy("promote", "--state", other, "--accept-data-loss")
    (other / "group").write_text("group2\ngroup2\n")
    assert 'state of group "group2"' in mirror(lab, other, "--adopt", check=False).stderr
    (other / "group").unlink()
    shutil.rmtree(home)
    shutil.move(other, home)
    lab.start("a")
    wait_for(lambda: "it is the only copy of the newer group"
             in " ".join(lab.understudy("status", check=False).stdout.split()), "the warning")


def test_adopting_deletes_a_log_elsewhere_and_a_restart_keeps_the_room(start_lab, data, tmp_path):
    lab, copy, fast = start_lab(EVALUATOR, data=[data]), tmp_path / "copy", tmp_path / "fast"
    mirror(lab, copy, "--once")
    lab.understudy("promote", "--state", copy, "--accept-data-loss")
    fast.mkdir()
    (copy / "log").rename(fast / "log")
    (copy / "log").symlink_to(fast / "log")
    for folder in copy, fast:
        (folder / "log-id").write_text("0123456789abcdef\n")
    mirror(lab, copy, "--adopt", "--keep", "1s:9")
    assert not (fast / "log").exists()
    lab.crash(*"abc")
    assert mirror(lab, copy, "--once", "--keep", "1s:9", "--timeout", 1, check=False).returncode
    assert (copy / "room").exists()


@pytest.mark.parametrize("words, message", [
    (["--every", "0s"], "--every must be"),
    (["--keep", "1h"], "--keep must be"),
    (["--keep", "1h:0"], "--keep must be"),
    (["--keep", "1h:150", "1d:150"], "200 is the most"),
    (["--once"], "holds other files"),
    (["--list"], "holds no far copy"),
])
def test_bad_input_is_refused_and_changes_nothing(start_lab, tmp_path, words, message):
    lab, folder = start_lab(EVALUATOR), tmp_path / "photos"
    folder.mkdir()
    (folder / "history").write_text("mine")
    assert message in mirror(lab, folder, *words, check=False).stderr
    assert os.listdir(folder) == ["history"]
