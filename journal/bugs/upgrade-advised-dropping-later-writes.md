# After a partial upgrade and going back, the only way offered lost the later writes
Status: fixed

**Found by** an independent model tester, as a lead from reading.

**How it showed.** One folder had changed over. The operator went back, and the old release served from the other two. The next `upgrade`
told both to empty their folders, which held the only copies of what was written since.

**Cause.** The message took an upgraded peer for the newer side. Either side may be.

**Fix.** It names both ways and what each drops, and says to move a folder aside, never to delete it. The way that keeps the later writes
needed no new code: an empty folder takes part in an upgrade.

**Test.** `test_going_back_after_one_folder_has_changed_over_keeps_the_later_writes` in `tests/cluster/test_upgrade.py` follows the advice.

**Cost.** None.
