# A backup that was behind hung in a move to another runtime
Status: fixed

**Found by** an independent model tester, by reading and then in a lab, before any release.

**How it showed.** The group moved, and that backup stayed under the old runtime, writing a checkpoint that it never committed.

**Cause.** The primary waits for only one backup's checkpoint before the `Switch`. The other's commit may then follow that entry, and the old runtime dropped every command but the next cut. The simulator's runtime answers such a commit, so no seed showed it.

**Fix.** The old runtime commits it. Holding the `Switch` back until then could deadlock, since only that entry may vouch for the cut.

**Test.** `test_a_backup_that_is_behind_follows_the_move`.

**Cost.** None.
