"""Disks that fill up or lose power. Each is a file system of its own, mounted inside the lab."""

import os
import random
import subprocess
import sys
import time
from pathlib import Path

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import LabError, wait_for
from harness.load import Load
from harness.recovery import replica, wait_for_checkpoints
from recovery_scale import CONNECTIONS, SETTINGS, THOROUGH
from test_known_issues import missed_by, still_open
from test_recovery_last_copy import UNUSED, ask, spoil

# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH: what is not yet on the device never will be.
CUT_POWER = """
import fcntl, os, struct, sys
for folder in sys.argv[1:]:
    assert os.path.ismount(folder)
    fcntl.ioctl(os.open(folder, os.O_RDONLY), 0x8004587D, struct.pack("I", 2))
"""


@pytest.fixture
def start_lab(start_lab):
    """Also unmounts the replicas' disks at the end."""
    labs = []

    def start(server, **options):
        labs.append(start_lab(server, **{"set": SETTINGS, **options}))
        return labs[-1]

    yield start
    for lab in labs:
        states = [each.state_folder for each in lab.nodes()]
        lab.run("umount", "--lazy", *states, *lab.folder.glob("*.disk"), on="router", check=False)


def give_new_disk(lab, name, *mount_arguments):
    lab.crash(name)
    lab.run("mount", *mount_arguments, lab.machine(name).state_folder, on=name)
    lab.start(name)
    lab.wait_ready()


def give_disk_in_memory(lab, name, size):
    give_new_disk(lab, name, "-t", "tmpfs", "-o", f"size={size}", "disk")


def resize_disk(lab, name, size, check=True):
    return lab.run("mount", "-o", f"remount,size={size}", lab.machine(name).state_folder, on=name,
                   check=check)


def leave_little_room(lab, name):
    """The kernel refuses a size that the log has outgrown since it was measured."""
    def shrink():
        used = lab.run("df", "--output=used", "-B1", lab.machine(name).state_folder, on=name)
        size = int(used.stdout.split()[1]) + 4_000_000
        return resize_disk(lab, name, size, check=False).returncode == 0

    wait_for(shrink, "the disk to shrink")


def wait_until_full(lab, name):
    """A primary that only lacks room for a borrowed image goes on, while its log has some."""
    wait_for(lambda: any("No space left on device" in line and "cannot borrow" not in line
                         for line in lab.machine(name).log.read_text().splitlines()), "a full disk")


@pytest.mark.timed
def test_a_full_disk_takes_out_that_replica_alone(start_lab, server):
    lab = start_lab(server)
    give_disk_in_memory(lab, "a", "4G")
    lab.understudy("switchover", "--to", "a")
    leave_little_room(lab, "a")
    with Load(lab, server, connections=CONNECTIONS) as load:
        wait_until_full(lab, "a")
        wait_for_checkpoints(lab, absent="a")
        assert lab.primary() != "a"
        resize_disk(lab, "a", "4G")
        lab.wait_ready()
        lab.understudy("switchover", "--to", "a")
        load.wait_until_flowing()
        load.finish().check()


def test_connections_outlast_three_full_disks(start_lab, data):
    lab = start_lab(EVALUATOR, data=data)
    with lab.connect(7000, timeout=60) as connection:
        for name in "abc":
            give_disk_in_memory(lab, name, "1G")
        for name in "abc":
            leave_little_room(lab, name)
        connection.sendall(b"open('big', 'wb').write(bytes(50_000_000))\n")
        for name in "abc":
            wait_until_full(lab, name)
        for name in "abc":
            resize_disk(lab, name, "1G")
        assert connection.makefile().readline() == "50000000\n"


@pytest.mark.slow
@still_open("memory-that-no-disk-holds-stalls-the-group")
def test_a_server_whose_memory_fits_on_no_disk_can_be_restarted(start_lab, data):
    lab = start_lab(EVALUATOR, data=data, set=['log_size = "16MiB"'])
    for name in "abc":
        give_disk_in_memory(lab, name, "100M")
    with lab.connect(7000, timeout=30) as connection:
        evaluate(connection, "len(heap := __import__('random').randbytes(120 << 20))")
        with pytest.raises(TimeoutError):
            connection.sendall(f"0 #{'x' * 60_000}\n".encode() * 3000)
    try:
        with missed_by(LabError, subprocess.TimeoutExpired):
            lab.understudy("restart", "--force")
    finally:
        for name in "abc":
            resize_disk(lab, name, "2G")
        lab.wait_ready()


def test_the_volume_fills_before_the_disks_do(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=data)
    for name, size in zip("abc", ("2G", "1G", "2G")):
        give_disk_in_memory(lab, name, size)
    lab.understudy("restart")
    with lab.connect(7000, timeout=60) as connection:
        assert "No space left on device" in evaluate(connection, "fill('big')")
        # This cuts a checkpoint, which keeps the old file's blocks while the new one grows.
        lab.understudy("export", tmp_path / "out", "--from", "b")
        evaluate(connection, "os.unlink('big')")
        assert "No space left on device" in evaluate(connection, "fill('again')")
    lab.wait_ready()
    assert "No space left" not in lab.logs(lines=1000)


def volume_size(connection):
    return int(evaluate(connection, "os.statvfs('.').f_blocks * os.statvfs('.').f_frsize"))


def test_the_volume_follows_the_room_on_the_disks(start_lab, data):
    lab = start_lab(EVALUATOR, data=data)
    with lab.connect(7000, timeout=60) as connection:
        for name in "abc":
            give_disk_in_memory(lab, name, "1G")
        wait_for(lambda: volume_size(connection) < 300 * 2**20, "the volume to shrink")
        for name in "ab":
            resize_disk(lab, name, "2G")
        wait_for(lambda: volume_size(connection) > 500 * 2**20, "the volume to grow")


def test_larger_disks_take_effect_without_a_restart(start_lab, data):
    lab = start_lab(EVALUATOR, data=data)
    for name in "abc":
        give_disk_in_memory(lab, name, "1G")
    lab.understudy("restart")
    with lab.connect(7000, timeout=60) as connection:
        assert "No space left on device" in evaluate(connection, "fill('big')")
        assert "more disk space" in lab.understudy("status", check=False).stdout
        for name in "abc":
            resize_disk(lab, name, "2G")
        wait_for(lambda: volume_size(connection) > 500 * 2**20, "the volume to grow")
        assert evaluate(connection, "open('more', 'wb', 0).write(bytes(10**8))") == str(10**8)


def test_groups_that_share_disks_cannot_fill_them(start_lab, data):
    lab = start_lab(EVALUATOR, data=data, groups=3, set=[])
    for machine in "abc":
        disk = lab.folder / f"{machine}.disk"
        disk.mkdir()
        lab.run("mount", "-t", "tmpfs", "-o", "size=1G", "disk", disk, on="router")
        for name in (f"{machine}{group}" for group in "123"):
            lab.run("mkdir", disk / name, on="router")
            give_new_disk(lab, name, "--bind", disk / name)
    for group in range(3):
        with lab.connect(7000, group=group, timeout=60) as connection:
            wait_for(lambda: volume_size(connection) < 100 * 2**20, "the volume to shrink")
            assert "No space left on device" in evaluate(connection, "fill('big')")
            evaluate(connection, "os.unlink('big')")
            assert "No space left on device" in evaluate(connection, "fill('again')")
    with lab.connect(7000, timeout=60) as connection:
        # More log than the disks have room for.
        for _ in range(90):
            assert evaluate(connection, "1 # " + "x" * 10_000_000) == "1"
    lab.wait_ready()
    assert "No space left" not in lab.logs(lines=1000)


def test_a_replica_without_room_for_two_checkpoints_catches_up(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=data, set=['log_size = "16MiB"', 'volume_limit = "250MiB"'])
    give_disk_in_memory(lab, "c", "300M")
    with lab.connect(7000, timeout=120) as connection:
        def save(byte, padding):
            for number in range(32):
                assert evaluate(connection, f"open('{number}', 'wb').write(b'{byte}' * (5 << 20)) #"
                                + "x" * padding) == str(5 << 20)

        save("o", 0)
        lab.understudy("export", tmp_path / "checkpoint", "--from", "c", "--path", data / "0")
        lab.crash("c")
        save("n", 1 << 20)
        lab.understudy("export", tmp_path / "newer", "--from", "a", "--path", data / "0")
        lab.stop("b")
        lab.start("c")
        log = lab.machine("c").log
        wait_for(lambda: log.read_text().count("no room for it") > 2, "three tries", 120)
        assert "No space left" not in log.read_text() and "deleting" not in log.read_text()
        lab.start("b")
        lab.wait_ready(120)
    assert "deleting the old checkpoint" in log.read_text()


@pytest.mark.slow  # Until it has passed fifty times in a row.
def test_a_replica_without_room_keeps_a_block_that_both_peers_lack(start_lab, data, tmp_path):
    (data / "unused").write_bytes(UNUSED)
    lab = start_lab(EVALUATOR, data=data, set=['log_size = "16MiB"', 'volume_limit = "250MiB"'])
    give_disk_in_memory(lab, "c", "300M")

    def save(byte, padding, name):
        for number in range(32):
            in_place = f"os.open('{number}', os.O_WRONLY | os.O_CREAT)"
            ask(lab, f"open({in_place}, 'wb').write(b'{byte}' * (5 << 20)) #" + "x" * padding)
        lab.understudy("export", tmp_path / name, "--from", name, "--path", data / "0")

    save("o", 0, "c")
    lab.crash("c")
    save("n", 1 << 20, "a")
    for name in "ab":
        spoil(lab.machine(name).state_folder / "volume/files", UNUSED)
    lab.start("c")
    wait_for(lambda: replica(lab, "c").get("ready"), "c to be rebuilt", 180)
    assert "deleting the old checkpoint" in lab.machine("c").log.read_text()
    lab.understudy("export", tmp_path / "out", "--from", "c", "--path", data / "unused")
    assert (tmp_path / f"out{data}/unused").read_bytes() == UNUSED


def test_deleted_files_give_their_space_back(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=data)
    blocks = lab.machine("b").state_folder / "volume/files"
    with lab.connect(7000, timeout=60) as connection:
        evaluate(connection, "open('big', 'wb').write(bytes(100_000_000))")
        evaluate(connection, "open('kept', 'w').write('kept')")
        # The last blocks would wait in a cache until the volume is idle.
        lab.understudy("export", tmp_path / "first", "--from", "b", "--path", data / "kept")
        wait_for(lambda: blocks.stat().st_blocks * 512 > 100_000_000, "the backup to write")
        evaluate(connection, "os.unlink('big')")
        lab.understudy("export", tmp_path / "out", "--from", "b")
        wait_for(lambda: blocks.stat().st_blocks * 512 < 50_000_000, "the space to return")
        lab.understudy("switchover", "--to", "b")
        assert evaluate(connection, "open('kept').read()") == "kept"


class Ext4Disks:
    """Gives each replica a disk that can lose power."""

    def __init__(self, lab):
        self.lab = lab
        for name in "abc":
            with open(self.image(name), "wb") as image:
                image.truncate(4 * 2**30)
            lab.run("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", self.image(name))
            give_new_disk(lab, name, "-o", "loop,noinit_itable", self.image(name))

    def image(self, name):
        return self.lab.folder / f"{name}.ext4"

    def lose_power(self, names):
        folders = [self.lab.machine(name).state_folder for name in names]
        self.lab.pause(*names)
        self.lab.run(sys.executable, "-c", CUT_POWER, *folders, on="router")
        self.lab.crash(*names)
        for name, folder in zip(names, folders):
            wait_for(lambda: self.lab.run("umount", folder, on=name, check=False).returncode == 0,
                     "the disk to be let go")
            self.lab.run("mount", "-o", "loop,noinit_itable", self.image(name), folder, on=name)


@pytest.mark.timed
@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"),
                    reason="it takes root and loop devices")
def test_power_loss_with_unsynced_writes_dropped(start_lab, server):
    lab = start_lab(server)
    disks = Ext4Disks(lab)
    draw = random.Random(1)
    with Load(lab, server, connections=CONNECTIONS) as load:
        for round_number in range(12 if THOROUGH else 3):
            time.sleep(draw.uniform(0.5, 2))
            if round_number % 3 == 2:
                lab.crash("a")
                lab.run("find", lab.machine("a").state_folder, "-mindepth", 1, "-delete", on="a")
                lab.shape("a", delay_ms=20)
                lab.start("a")
                wait_for(lambda: replica(lab, "a").get("transfer"), "a transfer")
            disks.lose_power(draw.sample("abc", 2) if round_number % 3 == 0 else "abc")
            lab.heal("a")
            lab.start()
            lab.wait_ready()
            load.wait_until_flowing()
        load.finish().check(max_pause_ms=60_000)


def test_a_rebuilt_server_does_not_fill_in_what_it_only_mapped(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=data)
    with lab.connect(7000, timeout=60) as connection:
        # 2 GiB in pieces that are too small for a huge page until they have been touched.
        evaluate(connection, "len(globals().setdefault('kept', [(m := __import__('mmap').mmap("
                             "-1, 2**18, 2), m.write(b'x')) for _ in range(8192)]))")
        lab.understudy("export", tmp_path / "out", "--from", "b")
        lab.crash("b")
        lab.start("b")
        lab.wait_ready()
        pages = [int(Path(f"/proc/{pid}/statm").read_text().split()[1])
                 for pid in lab.machine("b").processes()]
        assert max(pages) * 4096 < 2**29
        assert "8192" in evaluate(connection, "sum(m[0] == ord('x') for m, _ in kept)")
