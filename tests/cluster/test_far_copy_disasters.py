"""A far copy through power cuts on a real file system, and through the manual's whole journey."""

import itertools
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

import pytest
from evaluator import EVALUATOR
from harness.lab import UNDERSTUDY
from harness.samba import prepare, smbclient, wait_until_serving
from test_far_copy import (await_round, empty_site, exported, mirror, rounds, run, start_mirror,
                           start_site)
from test_recovery_disks import CUT_POWER

pytestmark = [pytest.mark.slow, pytest.mark.skipif(os.geteuid() != 0, reason="needs root")]


class FarDisk:
    """An ext4 that starts from a copy of a folder, and forgets what was not synced."""

    def __init__(self, lab, folder):
        self.lab, self.point, self.image = lab, folder / "disk", folder / "image"
        self.state = self.point / "copy"
        self.point.mkdir()
        self.run("mkfs.ext4", "-q", self.image, "400M")
        self.mount()

    def run(self, *words, **options):
        return self.lab.run(*words, on="router", **options)

    def mount(self):
        self.run("mount", "-o", "loop,noinit_itable,noauto_da_alloc", self.image, self.point)

    def cuts_of(self, original, *words):
        """Yields after a power cut before each sync, and after one at the command's end."""
        for call in "fsync", "fdatasync":
            for step in itertools.count(1):
                self.run("sh", "-ec", 'rm -rf "$1"; cp -a "$0" "$1"; sync -f "$1"', original,
                         self.state)
                ended = self.run("strace", "-fo", os.devnull, "-e",
                                 f"inject={call}:signal=KILL:when={step}", UNDERSTUDY, *words,
                                 "--config", self.lab.config, "--state", self.state, check=False)
                assert ended.returncode in (0, -9, 137), ended.stderr
                self.run(sys.executable, "-c", CUT_POWER, self.point)
                self.run("umount", self.point)
                self.mount()
                yield ended.returncode == 0
                if ended.returncode == 0:
                    break


def write_generation(lab, data, number):
    run(lab, f"cd {data}; rm -f only*; echo {number} >only{number}; seq {number} 200000 >large")


def generation_in(lab, state, data, *words):
    with tempfile.TemporaryDirectory(dir=lab.folder) as target:
        lab.understudy("export", target, "--state", state, *words)
        files = {file.name: file.read_text() for file in Path(f"{target}{data}").iterdir()}
    number = int(files["large"].partition("\n")[0])
    assert files == {f"only{number}": f"{number}\n",
                     "large": "".join(f"{each}\n" for each in range(number, 200001))}
    return number


@pytest.fixture
def two_rounds(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    for number in 1, 2:
        write_generation(lab, data, number)
        mirror(lab, tmp_path / "original", "--once", "--keep", "1s:2")
        time.sleep(1)
    return lab, FarDisk(lab, tmp_path), tmp_path / "original"


def test_power_is_cut_at_each_step_of_a_round(two_rounds, data):
    lab, disk, original = two_rounds
    write_generation(lab, data, 3)
    seen = set()
    for has_ended in disk.cuts_of(original, "mirror", "--once"):
        kept = [each["round"] for each in rounds(lab, disk.state)]
        assert kept in ([[2, 3]] if has_ended else [[1, 2], [1, 2, 3], [2, 3]])
        for number in kept:
            assert generation_in(lab, disk.state, data, "--round", number) == number
        assert generation_in(lab, disk.state, data) == kept[-1]
        seen.add(kept[-1])
        mirror(lab, disk.state, "--once")
        assert generation_in(lab, disk.state, data) == 3
    assert seen == {2, 3}


def test_power_is_cut_at_each_step_of_a_promotion(two_rounds, data):
    lab, disk, original = two_rounds
    promote, seen = ["promote", "--round", 1, "--accept-data-loss"], set()
    for has_ended in disk.cuts_of(original, *promote):
        kept = [each["round"] for each in rounds(lab, disk.state)]
        seen.add(bool(kept))
        if kept:
            assert not has_ended
            assert kept == [1, 2]
            for number in kept:
                assert generation_in(lab, disk.state, data, "--round", number) == number
            lab.understudy(*promote, "--state", disk.state)
            assert generation_in(lab, disk.state, data) == 1
            continue
        home = empty_site(lab)
        disk.run("cp", "-aT", disk.state, home)
        start_site(lab)
        assert run(lab, f"cd {data}; ls; seq 1 200000 | cmp - large") == "large\nonly1\n"
    assert seen == {True, False}


def test_the_manual_leads_through_a_drill_a_disaster_and_the_way_back(start_lab, tmp_path):
    def far_file(site):
        """The site's configuration, with a mirror's key in place of the cluster's."""
        key, file = site.folder / "mirror.key", site.folder / "mirror.toml"
        site.understudy("keygen", "--mirror", "--group", "group1", key)
        lines = site.config.read_text().splitlines()
        file.write_text("\n".join(f'key_file = "{key}"' if line.startswith("key_file") else line
                                  for line in lines))
        return file

    def fetch(site, file, state, option):
        site.run(UNDERSTUDY, "mirror", "--config", file, "--group", "group1", "--state", state,
                 option, on="router", timeout=300)

    def save(site, name):
        (tmp_path / name).write_bytes(name.encode() * 30_000)
        site.run(*smbclient(f"lcd {tmp_path}; put {name}"))

    def served_by(site):
        start_site(site)
        wait_until_serving(site)
        with tempfile.TemporaryDirectory() as here:
            site.run(*smbclient(f"lcd {here}; prompt; mget *"))
            files = {file.name: file.read_bytes() for file in Path(here).iterdir()}
        assert all(content == name.encode() * 30_000 for name, content in files.items())
        return set(files)

    with tempfile.TemporaryDirectory() as folder:
        share = prepare(Path(folder))
        near, far = start_lab(**share), start_lab(**share)
        copy, x, a = tmp_path / "mirror-group1", empty_site(far), near.machine("a").state_folder
        near_file = far_file(near)
        wait_until_serving(near)
        save(near, "first")
        running = start_mirror(near, copy, config=near_file)
        await_round(near, copy)

        far.understudy("promote", "--group", "group1", "--state", copy, "--into", x)
        assert served_by(far) == {"first"}
        save(far, "drill")
        far.stop(*"abc")
        empty_site(far)

        save(near, "second")
        await_round(near, copy)
        running.kill(), running.wait()
        save(near, "missed")
        near.crash(*"abc", "g1")
        far.understudy("promote", "--group", "group1", "--state", copy, "--accept-data-loss")
        shutil.rmtree(x, ignore_errors=True)
        copy.rename(x)
        assert served_by(far) == {"first", "second"}
        save(far, "abroad")

        near.start(*"abc")
        near.stop(*"abc")
        assert exported(near, a, Path(folder) / "share/missed") == b"missed" * 30_000
        file = far_file(far)
        fetch(far, file, a, "--adopt")
        save(far, "last")
        fetch(far, file, a, "--once")
        far.stop(*"abc")
        near.wipe("b", "c")
        near.understudy("promote", "--group", "group1", "--state", a, "--accept-data-loss")
        near.start("g1")
        assert served_by(near) == {"first", "second", "abroad", "last"}

        save(near, "home")
        x.rename(copy)
        fetch(near, near_file, copy, "--adopt")
        start_mirror(near, copy, config=near_file)
        await_round(near, copy)
        assert exported(near, copy, Path(folder) / "share/home") == b"home" * 30_000
