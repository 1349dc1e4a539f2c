"""Replicas come back from any loss, under load, with every reply checked."""

import os
import random
import shutil
import signal
import time

import pytest
from deadly import signal_runtimes
from harness.lab import wait_for
from harness.load import Load
from harness.recovery import copies_made_by, replica, wait_for_checkpoints, wait_until_trimmed
from harness.servers import diod, redis
from log_frames import BLOCK, frames_in
from recovery_scale import CONNECTIONS, SETTINGS, THOROUGH
from test_log_room import store


@pytest.fixture
def lab(start_lab, server):
    return start_lab(server, set=SETTINGS)


@pytest.fixture
def load(lab, server):
    with Load(lab, server, connections=CONNECTIONS) as running:
        wait_for_checkpoints(lab)
        yield running


def rejoin(lab, *names):
    lab.start(*names)
    lab.wait_ready()


@pytest.mark.timed
def test_crashes_in_a_row(lab, load):
    pause = random.Random(1)
    for _ in range(100 if THOROUGH else 5):
        [victim] = lab.crash()
        load.wait_until_flowing()
        time.sleep(pause.uniform(0, 1))
        rejoin(lab, victim)
    print(load.finish().check().summary())


@pytest.mark.timed
def test_wiping_each_disk_in_turn(lab, load):
    for name in "abc":
        lab.crash(name)
        lab.wipe(name)
        rejoin(lab, name)
        assert copies_made_by(lab, name)
    lab.crash()
    load.wait_until_flowing()
    load.finish().check()


@pytest.mark.parametrize("victims", [("primary", "backup"), ("a", "b", "c"), ("a", "b", "c", "g1")])
def test_connections_resume_after_losing_the_majority(lab, load, victims):
    for _ in range(5 if THOROUGH else 2):
        names = lab.crash(*victims)
        time.sleep(0.5)
        rejoin(lab, *names)
        load.wait_until_flowing()
    load.finish().check(max_pause_ms=30_000)


@pytest.mark.timed
def test_a_long_absence_moves_only_what_changed(start_lab, server):
    (server.data / "archive").write_bytes(os.urandom(200_000_000))
    lab = start_lab(server, set=SETTINGS)
    with Load(lab, server, connections=CONNECTIONS) as load:
        wait_for_checkpoints(lab)
        [victim] = lab.crash("backup")
        wait_until_trimmed(lab)
        rejoin(lab, victim)
        fetched, whole = copies_made_by(lab, victim)[-1]
        assert whole - fetched > 200_000_000
        lab.understudy("switchover", "--to", victim)
        load.wait_until_flowing()
        load.finish().check()


@pytest.mark.timed
def test_a_primary_borrows_the_memory_image_of_its_only_backup(start_lab, data):
    lab = start_lab(redis(data), set=['log_size = "64MiB"'])
    lab.crash("backup")
    primary = lab.primary()
    with lab.connect(6379, timeout=120) as client:
        store(client, 9)
    wait_for(lambda: replica(lab, primary)["checkpoint"]["count"], "a checkpoint", timeout=120)
    made = replica(lab, primary)["checkpoint"]
    assert made["count"] == made["borrowed"] > 0


@pytest.mark.timed
@pytest.mark.parametrize("is_frozen", [True, False])
def test_a_primary_cuts_no_memory_and_a_laggard_gets_past_its_long_log(start_lab, data, is_frozen):
    if shutil.disk_usage(data).free < 10 * 2**30:
        pytest.skip("the log borrows only from a disk with room to spare")
    server = diod(data)
    lab = start_lab(server)
    primary = lab.primary()
    with Load(lab, server, preset="upload") as load:
        [victim] = lab.crash("backup")
        copies = len(copies_made_by(lab, victim))
        absence = len(load.rows)
        # More than the default `log_size`, in rows that are 0.2 s apart.
        wait_for(lambda: sum(row["upload_mb_per_second"] for row in load.rows[absence:]) / 5 > 1100,
                 "a long log", timeout=45)
        made = replica(lab, primary)["checkpoint"]
        assert made["count"] == made["borrowed"]
        load.finish().check(max_pause_ms=float("inf"))
    if not is_frozen:
        rejoin(lab, victim)
        assert len(copies_made_by(lab, victim)) <= copies + 1
        return
    # A quick server would run the whole log before a slow disk has the new checkpoint.
    lab.cut(victim)
    lab.start(victim)
    wait_for(lambda: replica(lab, victim).get("executed"), "its server to be restored")
    signal_runtimes(lab, [victim], signal.SIGSTOP)
    lab.heal(victim)
    wait_for(lambda: len(copies_made_by(lab, victim)) > copies, "a new copy", timeout=60)
    lab.wait_ready()


@pytest.mark.timed
@pytest.mark.parametrize("leave, come_back", [("pause", "resume"), ("cut", "heal")])
def test_a_replica_that_the_log_has_left_behind_catches_up(lab, load, leave, come_back):
    [victim] = getattr(lab, leave)("primary")
    wait_until_trimmed(lab, absent=victim)
    copies = len(copies_made_by(lab, victim))
    getattr(lab, come_back)(victim)
    wait_for(lambda: len(copies_made_by(lab, victim)) > copies, "a transfer")
    lab.wait_ready()
    lab.understudy("switchover", "--to", victim)
    load.wait_until_flowing()
    load.finish().check()


def test_a_transfer_goes_on_when_its_source_dies(start_lab, server):
    (server.data / "archive").write_bytes(os.urandom(200_000_000))
    lab = start_lab(server, set=SETTINGS)
    with Load(lab, server, connections=CONNECTIONS) as load:
        [victim] = lab.crash("backup")
        lab.wipe(victim)
        lab.shape(victim, delay_ms=30)
        lab.start(victim)
        source = wait_for(lambda: replica(lab, victim).get("transfer"), "a transfer")["from"]
        lab.crash(source)
        lab.heal(victim)
        rejoin(lab, source)
        load.wait_until_flowing()
        load.finish().check(max_pause_ms=30_000)


@pytest.mark.timed
def test_an_old_disk_cannot_stand_in_for_a_dead_replica(lab, load, tmp_path):
    a = lab.primary()
    b, c = lab.backups()
    disk = lab.machine(b).state_folder
    lab.crash(b)
    shutil.copytree(disk, tmp_path / "old")
    rejoin(lab, b)
    lab.cut(c)
    time.sleep(1)

    lab.crash(a, b)
    shutil.rmtree(disk)
    shutil.move(tmp_path / "old", disk)
    lab.start(b)
    lab.heal(c)
    stalled = time.time() + 1
    time.sleep(4)
    assert lab.group()["primary"] is None
    assert "understudy trust" in replica(lab, b)["why"] + replica(lab, c)["why"]
    # Slow readers may still be working through replies that came before.
    assert all(row["requests_per_second"] < 50 for row in load.rows if row["time"] > stalled)
    with pytest.raises(ConnectionRefusedError):
        lab.connect(1)

    rejoin(lab, a)
    load.wait_until_flowing()
    load.finish().check(max_pause_ms=30_000)


def flip_bits(path, offsets):
    with open(path, "r+b") as file:
        for offset in offsets:
            byte = os.pread(file.fileno(), 1, offset)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 4]), offset)


def flip_here_and_there(path):
    flip_bits(path, range(4096 + 12, path.stat().st_size, 8 * 4096))


def cut_in_half(path):
    os.truncate(path, path.stat().st_size // 2)


def garble_the_end(path):
    """The first block of the newest frame in the file."""
    if last := max(frames_in(path), default=None):
        flip_bits(path, [last.offset + BLOCK - 1])


@pytest.mark.timed
@pytest.mark.parametrize("pattern, harm", [
    ("log/*/*.segment", garble_the_end),
    ("log/*/*.segment", flip_here_and_there),
    ("log/*/label", cut_in_half),
    ("volume/manifest", os.unlink),
    ("volume/attachments", flip_here_and_there),
    ("volume/files", flip_here_and_there),
    ("volume/files", cut_in_half),
])
def test_a_damaged_disk_is_repaired(lab, load, pattern, harm):
    [victim] = lab.crash()
    paths = list(lab.machine(victim).state_folder.glob(pattern))
    assert paths
    for path in paths:
        harm(path)
    rejoin(lab, victim)
    wait_for_checkpoints(lab)
    lab.wait_ready()
    lab.understudy("switchover", "--to", victim)
    load.wait_until_flowing()
    load.finish().check()


def test_two_damaged_disks_are_repaired_from_the_third(lab, load):
    lab.crash("a", "b", "c")
    for name in "ab":
        flip_here_and_there(lab.machine(name).state_folder / "volume/attachments")
    rejoin(lab, "a", "b", "c")
    for name in "ab":
        assert "fails its checksum" in lab.machine(name).log.read_text()
    load.wait_until_flowing()
    load.finish().check(max_pause_ms=30_000)


@pytest.mark.timed
@pytest.mark.parametrize("server", ["diod"], indirect=True)
def test_a_flipped_bit_in_a_cold_file_never_reaches_a_client(start_lab, server):
    content = os.urandom(50_000_000)
    (server.data / "archive").write_bytes(content)
    lab = start_lab(server, set=SETTINGS)
    with Load(lab, server, connections=CONNECTIONS) as load:
        victim = lab.primary()
        # Otherwise the scrub may mend the block before the server reads it.
        wait_for(lambda: replica(lab, victim)["scrub"]["last_pass"], "a first pass", 90)
        blocks = lab.machine(victim).state_folder / "volume/files"
        flip_bits(blocks, [blocks.read_bytes().index(content[4096 * 5000:][:64])])
        read = lab.run("diodcat", "-s", lab.address, "-a", server.data, "archive", text=False)
        assert read.stdout == content
        assert "fails its checksum" in lab.machine(victim).log.read_text()
        lab.wait_ready()
        fetched, whole = copies_made_by(lab, victim)[-1]
        assert whole - fetched > 0.99 * len(content)
        load.finish().check()
