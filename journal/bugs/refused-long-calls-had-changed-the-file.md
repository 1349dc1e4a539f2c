# A refused `ftruncate`, FICLONE or `fallocate` had already changed the file

Status: fixed

**Found by** a model tester.

**How it showed.** `ftruncate` of 150 MiB gave ENOSPC with 22 left. FICLONE gave EDQUOT with 8 of 10 MiB overwritten. `fallocate` gave EDQUOT, and had added 64 MiB.

**Cause.** Each takes several turns, and met the limit in a later one. `fallocate` did check first, but took all the file's blocks to lie in its range.

**Fix.** The last turn of `ftruncate` may copy its one block beyond the limit. The other two check the whole range first.

**Wrong guesses and failed tries.** Holding the room for the call, as a claim, was not built: a clone needs the quota but not the volume's room. So another writer, or holes in the files, can still stop them part way, as on Linux.

**Test.** `ALongCallThatIsRefusedHasChangedNothing` in `tests/process/saving_test.cc`.

**Cost.** None.
