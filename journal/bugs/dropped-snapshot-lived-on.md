# One open file kept all of a dropped snapshot

Status: fixed

**Found by** a model tester.

**How it showed.** After one NFS read of a small file, a dropped snapshot held all its room, and old handles still led to every file in it.

**Cause.** Ganesha keeps such a descriptor open, and holds were counted for the snapshot as a whole.

**Fix.** A dropped snapshot sees only the inodes that are held in it, which get their versions at the drop. Its folders count as removed, and its handles are stale.

**Test.** `ADroppedOneKeepsOnlyItsOpenFiles` in `tests/process/snapshots_test.cc`.

**Cost.** A copy out of a snapshot that is dropped meanwhile fails at its next file.
