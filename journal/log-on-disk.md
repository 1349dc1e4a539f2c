# How the log is written

**Problem.** Each commit waits for a write on two disks. A hot group logs 156 MB/s, while a fleet on
few machines may put 384 logs on one disk, most of them nearly idle.

## The write

`build/log-bench` tries four ways in turn, write by write, so that a noisy disk treats them alike.
On a virtual disk with ext4, on a machine with a load average of 46 on 32 cores, median and 99th
percentile in ms:

| | 4 KiB | 256 KiB |
|---|---|---|
| Append, `fdatasync` | 0.74, 12.7 | 1.12, 7.9 |
| Append, `O_DIRECT` and `O_DSYNC` | 0.66, 11.1 | 1.07, 5.8 |
| Pre-written, `fdatasync` | 0.49, 9.1 | 0.84, 8.2 |
| Pre-written, `O_DIRECT` and `O_DSYNC` | 0.44, 8.8 | 0.73, 6.5 |

A second run, at a load of 59, put them in the same order.

Most of the gain is from writing into blocks that exist, which needs no commit of the file system's
journal. Direct I/O adds a little, and keeps a log that is rarely read out of the page cache.

The table also settled what to do when no prepared segment is ready. Appending costs a third of a
millisecond more, and waiting for 32 MiB of zeros costs about a hundred. So the writer extends the
segment that it has, and never waits. That is what lets a log start at 256 KiB.

## Whole blocks

Each write takes whole 4 KiB blocks. Packing small entries into the last block would save space, but
a torn write could then destroy entries that were already acknowledged. It would also blur the one
distinction that recovery needs. With one write in flight and none overlapping, a bad frame with
nothing intact after it was torn, and any other is damage ([a second write](async-writes.md) came
later, and [sealed sectors](sealed-sectors.md) after that). The cost is that 5,000 tiny commits a
second take 20 MB/s, so checkpoints are scheduled by space on disk, not by payload.

Recovery searches the rest of each file for intact frames, and those files hold clients' old
payloads. A client that uploads a copy of a log must not look like damage. So every frame names a
random salt of its own log, and its own offset.

## Files keep their names

A recycled segment is not renamed, because that needs a sync of the directory before the first
write into it counts. The frames say which part of the log a file holds.

## A ring that keeps its size

New blocks are several times slower than rewritten ones on some disks, and the log kept taking them.
There were two causes. The store deleted all but 64 MiB of its spare files at each trim, though the
spacing of checkpoints is random, and made them again. It now keeps them until they have lain unused for
an hour, or the log is over its room. These are the MiB of files ever made, every 6 s at about 60 MB/s,
in one run each:

| | A backup, `log_size` 256 MiB | The primary, the same | The primary, by default |
|---|---|---|---|
| Before | 89, 141, 205, 269 | 223, 255, 255, 255 | 505, 857, 1,209, 1,593 |
| After | 123, 124, 124, 124 | 249, 250, 250, 250 | 506, 858, 1,242, 1,626 |

The last column is the other cause, which is not the store's: a primary puts off its checkpoint, so its
log is not trimmed until it has borrowed up to 16 GiB. The price of keeping files is that a restart reads
them all, since any might hold the newest frame.

## Reads

A laggard's reads have their own thread, but share the disk. Reading back at the full 200 MB/s while
writing the same raised the 99th percentile of a write from 7 to 117 ms in one run. Reads now rest
after any write that took over 2 ms. We could not show that this helps: in two
runs each way the figure was 442 and 41 ms without the rest, and 20 and 82 ms with it, on a disk
where it ranged from 22 to 586 ms with no reads at all. The rest stays because it costs a laggard at
most 20 ms for each megabyte, and only while commits are slow. It wants measuring on a quiet disk.
