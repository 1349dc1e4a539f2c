# The log could not be written on a disk with 16 KiB sectors

Status: fixed

**Found by** an independent model tester.

**How it shows.** On ext4 on a loop device with 16 KiB sectors, the log's files open, and every write gives EINVAL. The
replica reports that its disk has failed.

**Cause.** Direct writes must be whole sectors of the device, and the log's are whole blocks of 4 KiB.

**Fix.** The log asks `statx` what direct I/O needs. If that is more than a block, it goes through the page cache, as it
did already where there is no direct I/O. It then has only one write in flight. Two frames share a sector there, and the
disk might take it for the first while the second is half copied in, which would look like damage after a power loss.
Cached files are now dropped from the cache when they are opened, so that the scrub reads the disk.

| Lost | Why |
|---|---|
| Frames of whole device sectors | The size would be part of each log's format, and a folder that is copied to such a disk would still need this. A tiny commit would weigh four times what checkpoints are scheduled by |
| 16 KiB for every log | The same weight, on every disk |

**Tests.** `LargeSectors`, with a stand-in for `statx`. On the real device, under Linux 7.3, the store's tests passed but for the
six that need two writes in flight, and so did the cluster tests of the log's room and of its last write.

**Cost.** On such a disk, a copy into the cache and no second write. It was not timed. On others, none.
