# One rejoin

**Problem.** On disks that take 2.2 times the input, a replica that returned under the hot load was not ready after 50 s, and uploaders waited over a second.
[The table](where-the-time-goes.md) showed why. It spent 13.6 s reading its own log. It was then fed its backlog from the primary's disk for 27 s, and lost ground. Then it copied a checkpoint, and then a second.
With disks to spare, half of a rejoin's 15 s was the wait for a [sweep](sweeps.md). No one place knew what state a rejoin was in, or when it would end.

**The limit.** The joiner's disk must take the live log and the blocks that have changed, about 1.1 GB. With 180 MB/s to spare that is 6 s. Its server then gains only while the primary's is idle, which is
half the time. So about 12 s, if the cut and the restore took nothing.

## What was built

| Part | Instead of | Other options |
|---|---|---|
| **It joins at the live log.** The leader keeps a backlog in memory, and beyond that has the follower skip. It also skips what a checkpoint that it has asked for will cover | Reading the backlog from the primary's disk, and all that arrived meanwhile too | An earlier trial skipped at 64 MiB, which is 0.4 s of the hot load, and would skip a slow disk again and again. This skips once, at a 64th of the memory. Keeping a backlog in memory for an *absent* peer was left out: the primary would touch half a gigabyte of new pages just after a failover |
| **Named states,** and one shortcut. The log stays from the coming checkpoint on | Three rules for skipping ahead, and a log that doubled for each copy that came too late | At first only a full disk called for a second copy. A model tester's backup at 0.3 of the speed then had a log of 7 times `log_size` within a minute. One that gains nothing now copies again, as before |
| **The backlog stays in the joiner's memory** | Reading it back while the same disk takes the log | |
| **One pass, and a sync of its own ranges** | Chasing the writer, and then syncing the whole file in one burst | The trial left the sync out. `sync_file_range` and one small sync would do on ext4, but on overlayfs the first does nothing, so data would be lost. `msync` promises a range everywhere |
| **A preview.** The joiner fetches blocks while the source syncs them, and commits only what the source has committed | Waiting for the source's disk, and then for its own | The trial offered the unsynced checkpoint itself. A source that crashed could then cut other memory at the same entry, pass a sweep, and so clear a wrong copy. A preview needs no new rule and no new model |
| **Outlines:** a small file of records for each finished segment | Reading gigabytes of payloads at each start | Reading only frames' headers takes a seek for each 50 to 300 KB, which is no quicker on a disk that limits its operations. Starting with an empty log gives up entries that may have two copies. The price is that damage in old payloads shows later, so logs under 384 MiB are still read whole |
| **The log has right of way** over the volume's writes | Rests of twice a step's time, or none in a hurry | See below |
| **A window for the copy,** as in TCP Vegas | 8 MiB under way, and 4 read ahead, whatever the path | The primary could tell the joiner when commits are late, but not if it has an earlier release |
| **The source's sweep goes before the next loan,** and is hurried | A loan's cut ended the sweep, so the joiner waited out its 10 s | |

## Right of way

With all but the last three parts, a quarter of the hot load still paused for 2.7 to 3.0 s, in four rejoins on four cores of a busy machine. We guessed at the ranged syncs' bursts. A trace of the block layer
showed none: the source's queue never passed 5 MB. But the log got 22 to 33 MB/s of its disk's 86, where it needed 40. A growing log waits three times in each write, for its data and twice for the file system's journal, and each
time behind a step of two or three other writers. So a step now waits until the log has finished the writes that were late as it began. That takes no rate, and leaves the disk no idle time.

| One traced run each, with the last part and the skip to a wished checkpoint too | The source's log, MB/s | Its disk in all | Worst pause, ms | Ready after, s | Of that, waiting for a sweep |
|---|---|---|--:|--:|--:|
| Before | 22 to 33 | 64 to 84 | 2,998 | 21.5 | 7.0 |
| After | 38 to 45 | 69 to 79 | 430 | 13.3 | 0 |

## The copy's window

It was tuned against a model of one queue, in `copy_window_test.cc`.

| Draft | What the model showed |
|---|---|
| One more or one fewer for each answer; the base is whatever a lone request took | The base crept up with the queue that the copy itself had left. On a path of 50 ms it carried a fifth of the capacity |
| One for each round trip; the base drifts up while requests are alone | It stuck at two or three after the path became longer, since none was alone again |
| **The same, and a probe every 5 s** | Over 85% of what the log leaves. Where the log takes nine tenths, its wait is still thirty answers' time: 138 ms at 125 MB/s |
| **And the path's own jitter is excused** | Between separate machines, a model tester's copy had crawled at 20 MB/s. With 40 ms of jitter the model gave 23 of 120 spare, and now over 80. Excusing all that a lone request waits, or every change in that, let one more request queue where the log is busy |

## What was not built

[A later trace](what-commits-leave.md) led to the cadence, replaced the pace, and changed the copy's window and right of way.

- **A cadence by the image's size.** It would save about a tenth of the disk's writes, by an earlier trial. But a log of 1 GiB has no room for it, and on slow disks a checkpoint already takes longer than the cadence.
- **The pace for a short backlog stays,** with the watch on laggards. [A full card](catch-up-pace.md) needs the first, and a slow disk that commits come to need the second. So the rejoin has more lines than before, not fewer.

## What is not measured

- **What each part gains by itself.** Commit 1cb60b45 can turn each off, and its script `trial` runs six of them beside the whole. It has not been run.
- **A large rebuild.** `bench/table rebuild-large` exists, but has given no result. Its one try, with 6 GB in memory on four busy cores, was cut off after 100 s, and the cause is unknown.
- **The time that `status` gives** was 0.88 to 1.29 of what was left in the one run above, and 0.12 to 20 in earlier runs that waited for a sweep or took a late shortcut. It counts neither.
- **Right of way at full size,** and the window's allowance for jitter on a real path. [The figures at full size](bugs/rejoin-on-ordinary-disks-holds-up-uploads.md) are from before both.
