# A snapshot can crash PostgreSQL, and keep it from starting

Status: open

**Found by** a model tester.

**How it shows.** PostgreSQL 15.18 had a table of 250 MiB whose rows had all been deleted, on a volume with 150 MiB free. After a snapshot, `VACUUM` ended in "PANIC: could not truncate file to 0 blocks: No space left on device".
Every session ended. Each later start failed in recovery, which repeats that call, until the snapshot was dropped. `status` showed free room, and did not name the snapshot. That happened in three runs of three, and not without the snapshot.

**Cause.** `empty_file` in `src/runtime/fs/truncation.cc` takes every cut to zero for the start of a save. It refuses the cut unless there is room to write all the file's shared blocks again. A database does not mean to write them again, and has no way back once it has logged the cut.
By reading, a copy that `cp` has made in the group shares blocks in the same way.

**Untried fix.** Let the cut pass. The snapshot or the old version still has the content if a save follows and is refused.

**Test.** `ADatabaseCanEmptyATableThatASnapshotHolds` in `tests/process/saving_test.cc`, which is expected to fail.
