"""The fifth set, and proof that it strikes between an entry's running and its commit."""

import os
import shutil

import pytest

from .check import Verdict, load
from .disks import Disks
from .repository import Lab
from .run import Plan, run
from .scene import SETS


@pytest.mark.timed
@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="needs disks that stick")
def test_clients_see_nothing_of_entries_that_ran_and_were_lost(tmp_path):
    run(Plan("diod", faults=len(SETS["fifth"]), kinds=["fifth"]), tmp_path)
    verdict = Verdict(load(tmp_path))
    assert not verdict.broken, verdict.report()
    assert any("went on without entries that this replica ran" in log.read_text()
               for log in tmp_path.glob("*.log"))
    shutil.rmtree(tmp_path)


@pytest.mark.timed
@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="needs disks of its own")
def test_nothing_is_lost_with_the_disks_caches(tmp_path):
    kinds = ["crash_everything", "crash_all_three"]
    run(Plan("diod", faults=len(kinds), kinds=kinds, volatile_disks=True), tmp_path)
    verdict = Verdict(load(tmp_path))
    assert not verdict.broken, verdict.report()
    shutil.rmtree(tmp_path)


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="needs disks of its own")
@pytest.mark.parametrize("volatile, flags, fails_first, kept", [
    (False, "direct", False, "all"), (True, "direct", False, "some"),
    (True, "direct", True, "some"), (True, "direct,dsync", False, "all")])
def test_a_volatile_disk_tears_what_was_not_synced(tmp_path, volatile, flags, fails_first, kept):
    with Lab(tmp_path / "lab") as lab:
        lab.up(["/usr/bin/redis-server", "--save", ""])
        lab.crash("a")
        disks = Disks(lab, tmp_path / "disks", volatile)
        disks.adopt("a")
        file = lab.folder / "a" / "file"
        write = ["dd", f"of={file}", "bs=16M", "count=1", "iflag=fullblock", "conv=notrunc"]
        lab.run(*write, "if=/dev/zero", "oflag=direct,sync", on="router")
        lab.run(*write, f"oflag={flags}", input="x" * 2**24, on="router")
        if fails_first:
            disks.refuse_writes("a")
        disks.lose_unsynced_writes("a")
        count = lab.run("cat", file, on="router").stdout.count("x")
        assert {0: "none", 2**24: "all"}.get(count, "some") == kept
