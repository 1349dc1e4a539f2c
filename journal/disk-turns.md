# Turns on the log's disk

**Problem.** At the hot load on ordinary disks a request took twice to five times [its limit](where-the-time-goes.md), and three times as long again during a copy. Throttled and narrow disks turned that into pauses of seconds.
[Right of way](one-rejoin.md#right-of-way) had grown rests, strides, [arrears](throttled-disks.md) and two rules for a full log, and still missed.

**Method.** `perf record -e block:block_bio_queue -e block:block_rq_complete` traced the three loop devices of `peak-ordinary`. Designs were then tried on one such disk, by a program with the real log and a real `BlockFile`: 2,500 entries
a second, 160 MB/s, beside an endless checkpoint. That ran on four cores of a busy machine, where the same setting varied by up to twice. Runs of the whole product had 32 quiet virtual cores, and each figure is one run.

## What is ahead of a write

| Seen at dc86395c | |
|---|---|
| A log that grows writes into reserved blocks. So each write comes to the disk three times: with its data, and twice for ext4's journal | A group's first 30 s are like that, and so is a joiner's log |
| Each time it waited behind a step of 1 MiB, which takes 3 ms, from each of two threads. In a copy a step had up to 8 MiB | The median was 12 ms, and 30 in a copy |
| Only a write under 256 KiB could start beside another, and that was mostly a digest of 4 KiB. The next bulk then waited for that one's journal too | With nothing else on the disk, the median was still 10 to 11 ms. In reused segments it was 8 |
| Between a write's end and the next one's data, the disk idled for 0.25 to 0.9 ms | Sealing, and waking the kernel's worker |

Little is written needlessly. The log takes 166 MB/s for 158 of input, the journal 10 to 19, and write-back between checkpoints 2 to 50.

## The log's own writes

| The log alone; ms until an entry is durable | Median | 90% |
|---|--:|--:|
| As before | 2.6, 3.5 | 6.0, 9.1 |
| One write at a time | 2.7 | 4.8 |
| **A second write of up to 2 MiB** | 2.1 | 4.1 |
| And it starts no sooner than 0.4 of a write's time after the first | 2.1 | 3.6 |
| In reused segments: as before; with the large second write | 1.0; 0.7 | 3.7; 1.5 |

**Our first guess was wrong.** Since the small second write cost a commit of the journal, we forbade it in new blocks. With the turns below, that left the product's median at 11.9 ms. Allowing large ones gave 10.1.
The delayed start gained up to 7% beside a checkpoint, which is within the noise, and was left out.

## The turns

All other bulk work asks `DiskPace` for each piece. A piece is about a millisecond of a rate, which rises while work is done and falls nine times as fast while the log is late. [The replica's README](../src/replica/README.md) has the figures.
Each process has its own paces, and sees only two numbers that the replica publishes. So a killed process holds no lock, and a runtime of 0.7.0 reads the first number as it always did.

| Beside an endless checkpoint | The log's median; longest wait, ms | The checkpoint, MB/s of about 175 |
|---|---|--:|
| Routine, in new blocks | 4.3; 11 | 103 |
| The same, with pieces of 1 to 2 ms | 4.7; 12 | 91 |
| Routine in reused segments, late after 4 ms; after 3 | 3.7; 11, and 2.7; 10 | 164, 163 |
| Hurried, in new blocks | 7.6; 16 | 131 |
| A budget for each 100 ms: routine; hurried | 2.1; 22, and 2.8; 27 | 161, 168 |

Those rows still had [a mistake in the share](bugs/copy-took-too-much-of-a-tight-disk.md), which acts only on a disk that stays full. With that mended, hurried work on a quiet machine gave:

| The disk; the log's entries, MB/s | The log's median; longest wait, ms | The checkpoint, MB/s |
|---|---|--:|
| 343; 160 | 8.5; 29 | 108 |
| 250; 168 | 22; 55 | 38 |
| 114; 52 | 13; 27 | 43 |
| 110; 160, which overloads it | | 17 |

| Option | Verdict |
|---|---|
| One piece at a time, of a fixed size | Not built. On a disk with 1 ms of latency it carries a quarter of what is spare, and it spends a budget as fast as ever |
| A share after every late write | A late write then caused the next. The 90% wait was 9.2 ms, and 6.2 with no share. So there is one only when the rate is at its least |
| A share of 640 KiB for each late write | It is half of a disk of 114 MB/s. It now goes by the log's bytes. With the mistake still in both, that halved the log's wait there on busy cores and raised it from 11 to 14 ms on quiet ones, so its own gain is unproven |
| A rate that rises by the bytes done | On a disk with 5 ms of latency it took over 3 s to rise. It goes by the time at work |
| No least rate | Not built. A neighbour's stalls look like a spent budget, and would stop a rebuild. The price is that a budget with under 64 MiB/s to spare still stalls, for up to 100 ms |
| Fill a growing log's segments with what the disk has to spare | Not built. It would keep the disk as full as the third row does, which costs more than the journal |

## Results

| Full size, 2 ms apart | dc86395c | With the turns and the large second write |
|---|--:|--:|
| Ordinary disks and cards: the median; 99%, ms | 12.0; 17.5 | 10.1; 14.0 |
| The median while a copy runs | 30 | 15 |
| The worst pause at the crash | 86 | 94 |
| The copy took, s | 9.3 | 8.2 |
| The worst pause in the rejoin | 102 | 60 during the copy. One of 326 came in the replay, while the log's writes went on as before |

That build had the delayed start. These ran at b7ccbc00, which also has the joiner's head start, so they do not show this change alone:

| | The median, ms | The worst pause at a crash; in a rejoin | Ready after, s |
|---|--:|---|--:|
| The hot load on throttled disks, 2 ms apart | 7.2 | 61; 31 | 7.8 |
| The audit's `ordinary`, with a crash and a wiped disk | | 540 and 544, both in the copy, with that mistake | 10 |

## The mean load

A log of many small writes counted as growing fast, and was not filled. Its next file's size was taken for what it had written, and each write's padding counted too. Growth is now the bytes beyond each frame's first block.

| Three logs on one disk, each second | Writes, in the first 3 s; the next 3 | Flushes | The median, ms |
|---|---|--:|---|
| dc86395c | 26,100; 20,200 | 8,500 | 0.71; 0.65 |
| **Filled** | 19,600; 19,400 | 8,500 | 0.63; 0.61 |
| And the delayed start | 18,900; 18,700 | 8,500 | 0.63; 0.65 |
| Filled, and one write at a time | 17,100; 17,500 | 7,900 | 0.69; 0.67 |

That disk's ext4 has no journal. On one that has, and on four busy cores, filling took the journal's commits from 1,200 to 1,600 a second to under 15, and the median from 4.2 ms to 2.3 to 2.9.

**The rest is not won back.** Each entry is one write and one flush on each disk, and 0.7.0 cuts twice as many entries as 0.6.0. A request waits for its own, so fewer writes are a longer wait, [at a known price](entry-pacing.md#cutting-at-the-disks-pace).

## What stands in the way

- **A crash's 60 ms.** In the trace the successor served 30 ms after the last write, and had its first bulk at 48. The 7.5 MB that had gathered by then need 22 ms of the disk, and a commit and a reply 5 more. So the limit is 75 ms unless the input comes sooner.
- **The journal.** In a growing log it takes half of a write's time. `FALLOC_FL_WRITE_ZEROES` would spare it, but needs Linux 6.17 and a disk that can do it.
- **Linux's own write-back takes no turns.** By default it writes all that a file has waiting once in 30 s, which at the hot load is up to 1 GiB. The machine that we measured on allows 600 s, so no figure here includes that.
  We imitated it with one `sync_file_range` of 840 MB, and the log stood for 2.3 s. Linux's own flush is throttled somewhat, so that is an upper bound.
  Writing everything at once would take all of an ordinary disk. The cure is a cache of our own of that size, with direct writes. It would count as the server's memory, and a joiner's head start relies on Linux's.
