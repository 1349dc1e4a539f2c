# Who submits the log's writes

**Problem.** The log's three writer threads took 0.56 cores at the mean load. A throwaway patch that
called libaio from the main loop had saved 0.45 ms, and 0.9 cores with the digests' writers. But the
main loop also sends beats, so it must never wait for the disk.

Figures are from one virtual machine with 32 cores, Linux 7.3, and ext4 without a journal on a virtio
disk. That disk has a cache and no FUA, so FUA is unmeasured. `O_DSYNC` uses it where it exists.

## Four ways

`submit-bench` (commit 58ad43e) ran three loops, each making up to 1,500 durable writes of 4 KiB a
second. Ranges are three runs of 0.8 s, and other figures one run. Times are medians in µs. CPU includes
the kernel's workers, which finish asynchronous writes; the process's own counters flatter those by half.
System calls are counted from the code.

| | Write | CPU | Context switches | Calls | Submitting 1 MiB | Write on tmpfs | Submitting 1 MiB to tmpfs |
|---|---|---|---|---|---|---|---|
| A thread | 400–472 | 288–303 | 6.1–6.7 | 6 | 23 | 112 | 23 |
| libaio | 301–332 | 197–225 | 5.3–5.4 | 3 | 208 | 11 | 353 |
| io_uring | 289–347 | 185–224 | 5.3–5.4 | 2 | 256 | 121 | 31 |
| io_uring with `IOSQE_ASYNC` | 315–406 | 229–273 | 6.3–6.4 | 2 | 30 | 114 | 25 |
| A thread, with `fdatasync` | 443 | 288 | 6.1 | 7 | | | |
| io_uring, with a linked flush | 434 | 297 | 6.1 | 2 | | | |

Then the same program wrote to an ext4 with a journal on a loop device, which was stopped for about
300 ms at a time. This is the longest that one submission took, in ms, in one run of 4 s each:

| | File system frozen | Device stalled, with a neighbour that syncs |
|---|---|---|
| A thread | 0.3 | 4 |
| libaio | **314** | **310** |
| io_uring | 1.4 | **296** |
| io_uring with `IOSQE_ASYNC` | 0.1 | 0.1 |

Even an overwrite sets the file's time, which goes through the journal; that is presumably the wait.
So the two fastest ways turn a slow disk into a silent replica.

In the product (commit f44340f has all four), one group at the mean load changed its way every 250 ms,
in random order. These are medians of 9 and of 10 turns, in two runs on a host that was slow throughout:

| | p50, ms | Cores, with the kernel's workers |
|---|---|---|
| A thread | 3.52, 2.93 | 4.11, 3.97 |
| libaio | 3.26 | 3.75 |
| io_uring | 2.98, 2.54 | 3.66, 3.56 |
| **io_uring with `IOSQE_ASYNC`** | 3.30, 2.80 | 3.90, 3.69 |

**Choice.** `IOSQE_ASYNC` gains 0.1 to 0.2 ms and 0.2 to 0.3 cores, about half of what the unsafe ways
do. We expected nothing, since the kernel's worker is a writer thread by another name. The price is that
a host must allow io_uring. A container already needs its own seccomp profile for `userfaultfd`, but a
host that sets `kernel.io_uring_disabled` can no longer run a replica. Only a thread would suit both.

Two things came with it:

- A write outlives a killed process. On a stalled device the process was gone 2.7 s before its write
  ended, which could then have landed on its successor's. The writer now holds a lock on each file, which
  the kernel keeps until the write ends, and recovery waits for it.
- Opening a file can wait for the disk, so every segment stays open.

## A second write in flight

Measured in the same way. Two early runs at the mean load showed no gain beyond the noise (p50 3.30
against 3.14 ms, and 2.80 against 2.75), and four in flight was no better than two. So we kept one. Once
the rest of the path was quicker, 12 turns each gave:

| In flight | p50 / p99, ms | Cores | Device writes a second |
|---|---|---|---|
| 1 | 1.44 / 3.10 | 3.18 | 13,250 |
| 2 | 1.38 / 2.62 | 3.21 | 13,730 |

Upload, 8 turns each, made 653 MB/s with one write of up to 2 MiB (593 with the pacer on, which needs
writes slower than that run's p99 to start), 583 with two, 595 with one of 8 MiB, and 557 with four of 512 KiB.
That is noise around the disk's bandwidth.

So a second write starts only if it is under 256 KiB. Each frame says how much was durable when it
began, and recovery calls a hole damage only if such a frame vouches for it. The cost is that rot in the
last two frames, not only the last, can pass for a torn write. The restart rule covers both.

## No copies

Large payloads are written from their buffers, and the store hashes none again. That saves a copy and a
hash of every byte, which was not timed by itself. The surprise was that it can cost more than it saves,
because the device pays for each scattered page. Three writers, 2 MiB at a time, three runs:

| Memory | MB/s | Device requests for each write, with the flush |
|---|---|---|
| A memory file's ordinary pages | 1,076–1,198 | 5.3 |
| Anonymous huge pages | 1,896–2,425 | 2.2–2.4 |
| A memory file after `MADV_COLLAPSE` | 2,247–2,361 | 2.2–2.3 |

The buffer pool therefore uses huge pages. Since log format 3, payloads [are copied again](sealed-sectors.md).

## Disks that count operations

A small write costs one request and one flush; 2.05 were counted. Only writing less often can save more.
With each replica in a control group that allowed 1,200 writes a second, at the mean load, these are the
medians of each half second's percentiles, in three runs. The last had two writes in flight.

| | Writes a second | p50, ms | p99, ms |
|---|---|---|---|
| No limit | 1,840, 2,060, 2,070 | 1.54, 1.33, 1.39 | 4.8, 2.7, 3.6 |
| Limited (one run) | 1,200 | 1.74 | 45.1 |
| Limited and paced | 935, 945, 960 | 1.92, 1.83, 1.88 | 3.8, 2.9, 3.3 |

A fixed rate would cost every free disk that half millisecond. `WritePacer` instead takes the rate from
the stalls. It cannot tell a budget from a noisy neighbour except by letting go, so it does: after 1 s,
then 8, 64 and 256 if the stalls come straight back. Each try costs two stalls. Its first version let a
few foreign stalls set a gap of 6.6 ms, which could have stood for minutes; now only a figure like the
last one earns a long hold.
