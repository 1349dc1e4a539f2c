# `init` imported what lay under a late disk, or under another group's cover

Status: fixed

**Found by** an independent model tester.

**How it showed.** The disk with `data` was mounted after the cover. It showed its stale files, and a restore imported the
empty folder under it. A new group whose folder lay inside another's cover got the files from before that one's `init`.
Both exited with 0.

**Cause.** Every guard in the table of mounts led to its original, even one that was hidden. Imports went under any cover.

**Fix.** A guard that another file system hides, at its point or above, no longer counts. The service puts its files back,
and covers the disk. `init` refuses a folder that lies inside a covered one.

**Left.** A hidden guard cannot be unmounted. It comes back to light if the disk is unmounted, and is then replaced.

**Tests.** `test_a_disk_that_comes_late_is_covered_and_then_imported` and
`test_init_refuses_a_folder_inside_another_groups_cover` in `tests/cluster/test_cover.py`.

**Cost.** None.
