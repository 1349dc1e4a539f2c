# The log was kept for a dead replica's checkpoint

Status: fixed

**Found by** a model tester, who crashed the primary amid a rebuild.

**How it showed.** Both remaining replicas were ready, and their logs grew to 13 times `log_size`.

**Cause.** One had copied its memory from the other, so no checkpoint of theirs counted as agreed. Each kept the log from the last agreed checkpoint, which was the dead replica's, until it took a third of the free space.

**Fix.** The checkpoint of a replica that is away holds the log only within the log's usual room.

**Test.** `LogBoundTest.AnAbsentPeersAgreedCheckpointHoldsTheLogOnlyWithinItsRoom`.

**Cost.** A replica that returns after more than that has been logged can no longer settle a doubt about the other two's memory by its old checkpoint.
