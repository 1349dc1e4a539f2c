# Exports and views gave the files from before a restore

Status: fixed

**Found by** an independent model tester.

**How it showed.** One backup ran on its disk from before a restore. `export` exited with 0, and held the old files.
So did a new view.

**Cause.** A reader compared entry numbers of two histories, and the stale replica's checkpoint had the higher one.

**Fix.** A source must have the primary's group id, and a checkpoint that joins a log in which the primary's epoch is
committed. The id alone would miss a replica that `trust` left out. This holds for `--from` too; `--checkpoint-only`
needs only the id. The second replica that confirms a primary must have its id as well.

**Test.** `test_an_export_never_comes_from_before_a_restore` in `tests/cluster/test_foreign_disks.py`, which fails on
0.3.0.

**Cost.** None.
