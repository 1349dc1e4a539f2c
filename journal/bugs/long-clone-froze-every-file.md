# `cp` of one file destroyed another that was being saved

Status: fixed

**Found by** a model tester.

**How it showed.** On a full volume with no snapshots, saving over a report gave ENOSPC and left it empty, while `cp` copied another file.

**Cause.** A FICLONE of over 4 MiB took a hidden snapshot of the whole volume. So emptying any file freed nothing.

**Fix.** `FileSystem::freeze` makes the source's version at once, in a snapshot that has no folders. No other inode, and no dropped snapshot's version, looks at such a one.

**Wrong guesses and failed tries.** Making the source's writers wait, as XFS does, was not built. They would wait for a log entry for each 4 MiB, and a store to a mapping cannot wait.

**Test.** `ALongCloneHoldsNoOtherFilesBlocks` in `tests/process/saving_test.cc`. `AFrozenFileStaysAsItWasAndKeepsNothingElse` in `tests/volume/snapshots_test.cc`.

**Cost.** One inode while the call lasts.
