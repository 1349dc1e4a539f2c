# One write during a checkpoint kept a deleted file's space

Status: fixed

**Found by** reading, after `test_deleted_files_give_their_space_back` had failed on a host whose `/tmp` kept changing. That test
passed 43 of 43 runs beside a loop that changed `/tmp`, so this is the likely cause of its failure and not a proven one.

**How it showed.** A file of 64 MiB is deleted, and 1 MiB is written while the next checkpoint is being stored. The disk gets nothing
back until a later checkpoint, which in a quiet group may be hours away. No data is harmed.

**Cause.** Until that checkpoint commits, the deleted blocks still belong to the one before, so the write lands beyond them. A cut
remembered only the highest stretch taken since, and the reclaimer, which works from the end down, stopped there. A second fault lay
beside it: a pass that was under way when a checkpoint committed counted for the new one, though it had already gone by the top of the file.

**Fix.** A cut has a flag for each stretch of 4 MiB, and the reclaimer passes over those that are set. A pass under way is followed by a whole one.
Starting again from the end at each checkpoint would be simpler, but a pass over 2 TB takes 200 s, and checkpoints come every minute.

**Tests.** `AWriteDuringTheCheckpointHoldsNoSpaceBack` and `ACheckpointInTheMiddleOfThePunchingHoldsNoSpaceBack` in
`tests/volume/reclaimer_test.cc`. Without the fix they keep 64 and 40 MiB.

**Cost.** A byte of memory for each 4 MiB of the volume, for each of at most two cuts.
