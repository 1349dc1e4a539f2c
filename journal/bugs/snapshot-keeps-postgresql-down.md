# A snapshot can crash PostgreSQL, and keep it from starting

Status: fixed

**Found by** a model tester.

**How it showed.** PostgreSQL 15.18 had a table of 250 MiB whose rows had all been deleted, on a volume with 150 MiB free. After a snapshot, `VACUUM` ended in "PANIC: could not truncate file to 0 blocks: No space left on device".
Every session ended. Each later start failed in recovery, which repeats that call, until the snapshot was dropped. `status` showed free room, and did not name the snapshot. That happened in three runs of three, and not without the snapshot.

**Cause.** `empty_file` in `src/runtime/fs/truncation.cc` takes every cut to zero for the start of a save. It refuses the cut unless there is room to write all the file's shared blocks again. A database does not mean to write them again, and has no way back once it has logged the cut.
By reading, a copy that `cp` has made in the group shares blocks in the same way.

**Fix.** A descriptor that is already in use is never refused. The file then keeps its old version, and no room. `O_TRUNC`, `truncate`, an unused descriptor and an NFS server are refused as before, since a refusal leaves the user's document where it is.

**Test.** `ADatabaseCanEmptyATableThatASnapshotHolds` in `tests/process/saving_test.cc`.

**Cost.** A save through a descriptor that has read the file is now rescued in that case, where it was refused unchanged.
