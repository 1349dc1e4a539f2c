"""The fifth set, and proof that it strikes between an entry's running and its commit."""

import os
import shutil

import pytest

from .check import Verdict, load
from .run import Plan, run
from .scene import SETS


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="needs disks that stick")
def test_clients_see_nothing_of_entries_that_ran_and_were_lost(tmp_path):
    run(Plan("diod", faults=len(SETS["fifth"]), kinds=["fifth"]), tmp_path)
    verdict = Verdict(load(tmp_path))
    assert not verdict.broken, verdict.report()
    assert any("went on without entries that this replica ran" in log.read_text()
               for log in tmp_path.glob("*.log"))
    shutil.rmtree(tmp_path)
