# How does a read wait for the disk without stopping the server?

## The problem

The server's threads take turns, and the volume read synchronously. So one cache miss stopped the whole server, on
all three replicas. In an earlier trial on a disk with 1 ms reads, 64 random readers got 833 reads a second, against
16,100 from bare diod, and everyone else's median rose from 3 to 68 ms. Letting another thread run is easy. The trouble
is that the replicas' caches differ, and the server must not be able to tell.

## Who decides that a call waits

| Option | Verdict |
|---|---|
| The primary logs that this read blocks | Not built. Backups run an entry beside the primary, so each reply would wait for two runs in turn |
| Park at each miss in the runtime's own cache | Not built. That cache goes by local addresses, and a restore empties it |
| **A replicated guess parks the call, and the primary logs that it has the blocks** | Chosen. A wrong "cold" costs one entry, and a wrong "warm" costs the old stall |

## Where the loader runs

The first plan put it in the replica's process, reading the committed checkpoint. But a file that has been overwritten since
lies elsewhere, and every read of it would stall. So it runs in the runtime. The server's thread walks the live tree as far as that is in
memory, and hands over the stored pointers below, which never change. Blocks that are freed meanwhile fail their hashes, and end the walk.

It fills the disk's queue with `posix_fadvise`, and four threads notice the ends. io_uring would need one thread, but containers often forbid it.

`Loaded` names portions, not numbered requests. A backup whose reads take other times than the primary's is always a little behind, and would
then start each load late and fall further behind. With portions it starts the loads of the entries that wait for it.

## How the guess is corrected

The first plan sized the table by the machine's memory. That cannot know of neighbours, or of a backup that has just booted. Instead, each
synchronous read first tries `RWF_NOWAIT`. A replica that misses a "warm" block asks for a new era, the primary logs it, and all forget the old one's slots.

| What one miss forgets | 64 cold readers beside the mean load, on an overloaded host | |
|---|--:|--:|
| | Reads a second | Others' median |
| No parking | 713 | 81 ms |
| All metadata, all that was read, or all that was written | 636 | 85 ms |
| **A 128th of the files** | 1,405 | 38 ms |

I had taken a wrong "cold" to be nearly free. It is not, for a server with a pool: diod has 16 threads, and each park takes one of them for an entry or two.
With 128 lots, the other clients' 6,000 requests a second park about 50 times. Since then, the table [forgets by age](foreseen-reads.md#forgetting-by-age).

## Faults in mapped files

The first design said that these can never park, because replicas take different faults. But only one kind must be alike: the first touch of
a chunk of 64 KiB. So the replicas agree on which chunks are *admitted*, and none keeps any other in memory. Touching one of those faults everywhere, at the same instruction.
The thread then parks if the table says cold, and runs the instruction again. All other faults stay local. Each entry's end takes back the oldest admissions
beyond an eighth of the machine's memory. They are ordered by entry and offset, because processors may fault on an instruction's two operands in either order.

| Left out | Why |
|---|---|
| Files that are mapped as code, or private and writable | The runtime touches their pages itself, as it scans code or restores a checkpoint |
| `rep movs` or `rep stos` into shared memory | How far it has come at the fault depends on the processor, and the entry's digest would show that |

At first I admitted only as many as the cache holds. A test that passes twice over a large file then found the cache empty: the oldest admissions were the chunks used last.

A `write` or `send` from a mapping parks before it moves a byte. Faults in order are read ahead.

## A stuck read

It counts towards the replica's wait for its disk, and no longer as a server that spins. In 22 simulated cases the next primary served after 0.72 s at the median, and 0.84 s at worst.

Once, on an overloaded machine, the audit measured 1.6 s, where it had found 0.9. I had not kept the logs. But any load that ended counted as the disk's progress, also one that the
page cache had served, and forgetting by age makes many more of those. Now they do not count.

## What it gives, and what is left

One run each, on an idle machine with 32 cores, beside the mean load (`bench/table cold-reads cold-rewritten --seconds 4`). The first column is an earlier trial's.

| | Before | Now | Bare diod | Target |
|---|--:|--:|--:|--:|
| 64 random readers, reads a second | 833 | 6,890 | 12,840 | 0.8× bare |
| The others' median, ms | 68 | 7.0 | 3.9 | bare + 2 |
| 16 downloads of a file overwritten in 4 KiB pieces, MB/s | 3.8 | 527 | 1,973 | 600 |
| The others' worst pause, ms | 3,200 | 155 | | 100 |

All four miss. diod's 16 threads bound the first: a read keeps one for 1.25 ms bare, and for 2.3 ms here. The difference is the entry that ends the
park. On the primary it gathers input for 0.28 ms, is replicated in 0.20, waits 0.26 for the server and runs for 0.38. The others queue for the same threads.

Logging `Loaded` before the read ends would hide that entry, but only on a disk whose reads all take equally long, like the lab's. On a real one,
each slow read would stop the server. It was [tried later](foreseen-reads.md).

A file that was written in no order would take 150,000 reads a second for 600 MB/s. So when a stream meets such blocks, the loader sorts the
addresses of the surrounding 256 MiB, and reads the stretches that they fill a quarter of. I did not measure that by itself.

Warm, in three runs in turns, the mean load's median was 1.58 to 1.62 ms before and 1.57 to 1.65 after, for 2% more processor time. Other changes lie between the two builds.
The table's look-ups first made `stat` 20% slower. A cache of decoded inodes was added to pay for them.

## Mistakes

A replica loads what the log names, unless a small table says that it has. At first it reported those loads too. Two portions in one slot of that
table then had the primary log each other for ever. All tests passed, but one cold reader raised the others' median from 1 to 20 ms. Such loads are now silent.

The audit found another, by losing power under the cold preset: all three replicas crashed as they started. The restore had missed a "warm" block,
and reported that before the runtime's first message. Misses are now watched only from then on.
