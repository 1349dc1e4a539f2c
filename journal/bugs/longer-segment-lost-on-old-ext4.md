# On an old ext4, a power loss could cut acknowledged writes off a segment

Status: fixed

**Found by** an independent model tester, by reading. It was reproduced with a stand-in for the kernel, not on such a one.

**How it shows.** A frame runs over the end of its segment, which the first does as a server starts. It is acknowledged, and
the power fails. The file comes back with its old size, which looks like the log's clean end.

**Cause.** Before Linux 6.1.64 and 6.7, ext4 does the sync of a write with `O_DIRECT` and `O_DSYNC` first, and stores the
file's new size after it.

**Fix.** A frame that lengthens its file is durable only after a further `fdatasync`, through the same ring, on every kernel.
Nothing else made the assumption. New segments, labels and the volume's files are synced by a call of their own after the
last write, and a log that is rebuilt from those set aside has the same writer.

| Lost | Why |
|---|---|
| Require 6.1.64 | Vendors' kernels carry fixes that their numbers do not show, and the manual accepts any 6.1 |
| Never lengthen a file | Commits would wait for a new segment, about 100 ms ([the log on disk](../log-on-disk.md)) |
| Sync after every write | A second request for each commit, which took 434 µs against 315 to 406 ([the writes](../async-writes.md)) |

**Tests.** `StoreTest.AWriteThatLengthensItsFileIsAcknowledgedOnlyWithTheNewSize`, `AWriteWithinItsFileNeedsNoFurtherSync`
and `ASizeThatCannotBeSyncedIsNeverAcknowledged`.

**Cost.** One more flush for such a frame, which already waited for the file system's journal. None for any other.
