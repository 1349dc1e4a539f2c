# At the mean load, a young log committed the file system's journal with each write

Status: fixed

**Found by** a model tester, who counted the disk's writes under 0.6.0 and 0.7.0.

**How it showed.** In a group's first seconds at the mean load, ext4 made three times as many commits of its journal as under 0.6.0, and the median request took 2.6 ms for 1.8. Nothing was lost or wrong.

**Cause.** A log that grows by over 32 MiB a second leaves new segments unfilled. Its growth was taken from the size of its next file, which is larger than what it has written, and included the padding of every small write.

**Fix.** Growth is what the log has written since it last asked for a file, without each frame's first block. [The figures](../disk-turns.md#the-mean-load) show what that gains.

**Test.** `SegmentPool.ALogDoesNotGrowFastByTheSizeOfItsNextFile`.

**Cost.** Such a log writes its new segments twice, as under 0.6.0.
