# Long calls stopped part way for lack of room

Status: fixed

**Found by** a model tester, and by reading the code.

**How it showed.** A refused `FSCTL_SET_ZERO_DATA` had cleared 64 MiB. Another writer could also stop a long `fallocate` or FICLONE half done.

**Cause.** The room was checked first, but not kept. A punch needed a copy of its last block, and zeroing took shared blocks for the file's own.

**Fix.** Such a call takes a claim for what it will add, and zeroing counts the shared blocks first. A punch's last block may pass the limit. The holes in the range of a sparse target are still only estimated from below, so a call on one can stop part way, as on Linux.

**Test.** `NoOtherWriterStopsALongCallPartWay` and `ALongCallThatClearsSharedBlocksIsDoneWholeOrNotAtAll` in `tests/process/saving_test.cc`.

**Cost.** None.
