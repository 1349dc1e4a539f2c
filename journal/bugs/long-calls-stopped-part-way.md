# Long calls stopped part way for lack of room

Status: fixed

**Found by** a model tester, and by reading the code.

**How it showed.** A refused `FSCTL_SET_ZERO_DATA` had cleared 64 MiB. Another writer could also stop a long `fallocate` or FICLONE half done.

**Cause.** The room was checked first, but not kept. A punch needed a copy of its last block, and zeroing took shared blocks for the file's own.

**Fix.** Such a call takes a claim for what it will add, and zeroing counts the shared blocks first. A punch's last block may pass the limit.

**Wrong guesses and failed tries.** The first fix estimated a sparse target's holes from below, and kept no room for the shared blocks that it had counted. The holes are now counted too, over several turns, and the shared blocks get a loan.

**Test.** `ALongCallOnASparseFileIsRefusedForTheHolesInItsRange`, `NoOtherWriterStopsALongCallThatClearsSharedBlocks`, `NoOtherWriterStopsALongCallPartWay` and `ALongCallThatClearsSharedBlocksIsDoneWholeOrNotAtAll` in `tests/process/saving_test.cc`.

**Cost.** Such a call on a sparse file reads its range's index twice.
