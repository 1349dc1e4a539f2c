# When to cut a checkpoint

**Problem.** Under the hot load p99 was 100 to 380 ms. We had blamed the server's thread for being too
busy. One run with `log_size = "64GiB"`, and so no checkpoint, gave 13 ms. At 156 MB/s the default
gigabyte of log made the primary cut every four seconds. Each cut stopped it for 40 ms and cost as much
again in page faults, and the queue took a second to drain, because the gateway and the primary's two
threads were all 70 to 90% busy. To stay out of p99, all of that would have to be over in 45 ms.

## Options

| Option | Why not, or what it gave |
|---|---|
| A cheaper cut | [Built](memory-checkpoints.md#parking-the-stacks). It moves the work without removing it: every page that is written still faults once |
| The primary hands over before it cuts | A hand-over pauses clients too, and would come every few seconds |
| The primary never cuts, and trims its log when both backups have | Its disk would no longer hold the group's state, so `export --state` and the loss of two disks would come out worse |
| It takes its memory image from a backup | Hundreds of megabytes more through the primary's links for each checkpoint, and all three must cut at one entry |
| A backup's output covers for it meanwhile | 250 MB/s more into the thread that was 85% busy |
| A larger default `log_size` | Backups would keep and replay more too, and small disks would fill |
| **The log borrows free disk space while a cut would be noticed** | Chosen (b34e931) |

Only the first and the last were built. A cut is noticed on the primary, on a backup whose fellow is
absent or lagging, and on one that is catching up. Those replicas go on for up to a minute, or until
their log has taken its share of the free space. A `log_size` that the operator has set is kept to.

A longer log would be served to a returning replica, and a server that is 70% busy needs over two
seconds to gain one. So a replica that is half of `log_size` behind now asks the other backup for a new
checkpoint, although the log is there.

**What failed.** At first a backup cut whenever the other was in step and not writing. But both wait
for the same event, the end of a catch-up, and they then cut within 20 entries of each other. Pauses
rose to 1.3 s in that run. Now the one with the older checkpoint has the turn, which needs no new
message and has no race.

## Results

With the state in memory, the longest pause in most 200 ms windows was 7 to 18 ms, two crashes paused
for 196 and 134 ms, and the machine was ready again after 8 to 9 s (one run, on shared processors).

On a quiet machine with all three replicas on its one virtual disk, the gain was smaller and one pair
of three showed none. Each run measured 6 s, so the new primary did not cut in it.

| `bench/table latency-hot`, in turn | p50 ms | p99 ms |
|---|---|---|
| e2e4a46 | 43, 8.8, 59 | 348, 130, 207 |
| 6d387b1 | 40, 13, 10 | 336, 83, 45 |

In the new build's first run the machine's processors waited 10 s for their host, against 1 to 3 s in
the others. `crash-hot --crashes 1` had 36 s in the same runs. The old build finished once, failed once
and ran out of time once; the new one ran out of time in all three.

## Then the disk

`/proc/diskstats` showed why. The lab's one disk took 1.5 GB/s and no more. By arithmetic that is three
equal parts: the logs, the volumes' write-back, and the zeros that fill a growing log's new segments.
The change above had made that last part last a minute, and start again at each failover. A returning
replica's server then waited for the disk a third of the time, and hardly gained on the log.

Two variants of 48f9325 each took turns with it, three runs each, on a quiet machine. Replies were
checked as they came, but these runs ended without the final check of each connection's state.

| Variant | MB/s written | Crash pause, ms | Ready again after, s |
|---|---|---|---|
| As it was | 1,502–1,557 | 191, 131, 183 | over 23, 10, over 23 |
| No write-back between checkpoints | 1,108–1,248 | 192, 240, 238 | 14, 12, 12 |
| As it was | 1,510–1,521 | 201, 210, 123 | over 18, 12, 14 |
| `fallocate` instead of zeros, above 32 MiB of growth a second | 1,148–1,240 | 122, 121, 119 | 10, 12, 10 |

The second variant was kept. The first would leave the kernel to flush hundreds of megabytes at once
every 30 s, which these runs were too short to show. In all variants the worst pause in the seconds
after the crash, while the only backup cut a checkpoint for the returning one, was 200 to 390 ms. In two
of the six unchanged runs the disk itself slowed after about 25 s, to 130–840 MB/s, and clients paused
for 0.7 and 2.8 s.

## What is left

Without any cut, the longest pause in a 200 ms window is 12 to 30 ms on that disk, with a few of up to
110, and 7 to 20 in memory. The primary's replica thread is over 80% busy, a third of it in copies; the
gateway's is 80 to 90% busy; and the server's is 65%, a quarter of it in the volume's reads and writes.
Requests queue at each. The primary's one cut a minute still slows clients for about a second, which is
more than 1% of the time.

So there is little headroom, and a busy machine takes it. Three runs of 64 to 70 s, with the state in
memory and other work on the machine, each included the primary's cut (47 to 187 ms). None lost a
connection or changed its primary, but p99 was 819, 328 and 410 ms and the worst pauses 2.8, 1.3 and
1.8 s. The gateway's and the primary's threads waited for a processor 11 to 26% of the time, where in
the good runs they waited under 2%. An older build (6d387b1) did as badly in turns with it. Why they waited
was not found, and no run of that length was made on a quiet machine.

The choice costs up to 16 GiB more disk on a busy primary. After a power loss the former primary has up
to a minute of log to read, and to run if no peer is ahead of it.

## Long runs on a quiet machine

The runs above were short, and flattered the change. [A longer account](earlier-figures.md#the-hot-load)
has the later ones, at 5445768 and 063fd94. Over ten minutes p99 was 101 to 381 ms, against 22 to 37
over five seconds. With crash after crash, the first rejoin took 8 to 15 s as above, but some later
ones took two minutes, with pauses of 4 s; the disk averaged 810 to 920 MB/s in those runs.

We took that for the disk alone, and repeated it in memory. Rejoins then stayed under 19 s, but the
median pause at a crash was 556 ms, against 235 on the disk and 87 to 136 in a trial of three crashes
at 990456b. That run had 16 processors, and a second hot group on the other 16, so it does not say how
much of the pause is ours. Neither was profiled.

Peak upload at 063fd94 was 249 MB/s and download 619, where an earlier build had 327 to 350 and 723 to
746. That is one run, on another machine and not in turns, so a loss is likely but not shown.
