# Each new program on a busy view waited for a checkpoint

Status: fixed

**Found by** a review of [an earlier fix](incremental-backup-misses-a-change.md).

**How it showed.** Under the mean load, `find -exec cat` on 50 files that nobody changed took 22.9 s, and the group wrote 54 checkpoints meanwhile.

**Cause.** A program must see every write from before its start, and the view knew only that something had been written.

**Fix.** The runtime names the inodes that each entry changed, and the replica keeps the last 8,192. For a new program the view asks the primary for those.
It takes a checkpoint only when a call touches one, or if the list does not reach back far enough, or the epoch has changed. So programs see what they did before.
The same command takes 1.4 s, and no checkpoint.

| Not built | Why |
|---|---|
| A child inherits its parent's version | A shell that has used the view would then hide a write from its `tar` |
| A table of hashed inodes | At 300 changed files a second, 16,384 slots would give a false alarm about every 0.4 s |
| Asking the primary at each lookup | A round trip for every file of a backup |

**Test.** `tests/cluster/test_busy_views.py`, and `tests/replica/recent_changes_test.cc`.

**Cost.** A few bytes for each change, from the runtime to its replica. A path through a folder whose names have just changed still waits, since the kernel
asks for that folder's times as it passes.
