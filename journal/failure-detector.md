# How soon to suspect the primary

**Problem.** Detection is nearly all of the pause at a crash: the election, the fence and rebuilding
3,125 control blocks take 2-6 ms together. A shorter timeout shortens the pause, and risks failovers
when a healthy primary is merely descheduled.

The timeout is a base plus the measured round trip and four times its deviation, so it lengthens by
itself on a busy machine. A replica that finds its deadline passed reads its links once more before
it acts, in case it was the one that slept.

The base was made adjustable in commit 17b7c54. Each value ran diod at the mean load for 2 x 55 s on a
32-core machine with a load average of 50-80, which is far worse than a production host. Crashes were
timed on the same machine, so their spread is mostly its noise.

| Base | False failovers | Pause at a crash: least, median, worst |
|---|---|---|
| 15 ms | 0 | 43, 91, 138 ms (5 crashes) |
| 30 ms | 0 | 83, 166, 197 ms (5 crashes) |
| 60 ms | 0 | 76, 103, 188 ms (20 crashes, at a lower load) |
| 120 ms | 0 | 190, 205, 252 ms (5 crashes) |

We expected 15 ms to fail over every few seconds. It never did, which we put down to the adaptive
term. But 110 s cannot show a rate of once a day, and on separate virtual machines we saw one primary
fall silent for 298 ms while healthy. 60 ms already meets the 150 ms target on a quiet machine, and a
false failover costs clients about as much as the timeout saves, so it stays.

## Following the leader's jitter

Commit c2fd4f1 misses a leader after three times the longest gap between its words, between 30 and 60 ms. A long gap fades in half a minute.
Labs of both builds ran side by side on four cores, each with diod and 300 connections, and ended with a crash. The machine's load average was 40 to 60.

| Beside the labs | Runs of each | False failovers, fixed and following | Takeover, fixed | Takeover, following |
|---|---|---|---|---|
| A build and the simulator | 3 x 80 s | 0 and 0 | 68, 78, 104 ms | 65, 73, 107 ms |
| 48 busy loops for 3 s, after 45 s without | 2 x 52 s | 0 and 0 | 69, 72 ms | 47, 67 ms |

One gap of 20 ms restores the old patience, so a busy machine loses nothing and seldom gains. The target was 40 ms for the worst of 30 crashes, and no crash met it.
The risk is on a quiet machine, where a first stall of 30 to 60 ms would be a failover. Six minutes on a busy one cannot show how often that comes, so it is not adopted.

## Asking the kernel

A longer timeout guards against a replica that is late, and a shorter one finds a machine that has gone. No timeout does both, but
the two differ: a kernel answers a TCP handshake from an interrupt, however many programs wait for a processor. So a backup that misses the primary
now connects to its port, again and again. While that is answered, the 60 ms hold. If it is not, on both backups' paths, they elect.

| Option | Verdict |
|---|---|
| Beats from a real-time thread | Not built. It needs a privilege, a link of its own and a wake-up every few milliseconds, and a throttled cgroup stops it too |
| Watching for the kernel's acknowledgment on the control link | Not built. It may be delayed by 40 ms |
| Preparing the election during the silence | Not built. Both rounds of votes take 0.6 ms together |
| A probe with 5 ms and two round trips for its answer (dd831b1) | Under the mean load the median pause fell from 85 to 42 ms (10 crashes each, load average over 150). But an answer queues behind the primary's output. When a download suddenly filled cards of 40 Mbit/s, 11 of 32 labs failed over, against 1 |
| The same, and the time that 256 KiB take at the highest rate that the path ever showed (c32b58a) | Worse: 17 of 48. Probably every path had shown its full speed at the start, before it was narrowed |
| The time that 128 KiB take at the rate of the log's last 250 ms, and at least 10 ms | Chosen: 1 of 48, after a silence of 292 ms |

So the gain comes with load. At 13 MB/s of input the primary is missed in 16 ms, and below about 2.5 MB/s in 60 as before.

A hypervisor that stops the whole machine still looks like a crash. That costs one failover, which is no longer than the stall would have been by more than a few milliseconds.
A backup that sees such a machine speak again does not probe it for ten minutes.

**Where a pause goes,** under the mean load with state in memory, on eight busy cores. Times are from the primary's last word, over 8 crashes.

| Step | Ends at, ms |
|---|--:|
| The first probe leaves | 5 |
| Both backups give up | 15.6-16.0 |
| One is elected | 16.2-16.8 |
| Its first entry is committed, and the gateway has fenced | 16.6-17.5 |
| It has built 3,125 control blocks | 18.2-19.4 |
| The last client has its reply | 30-60 |

We had taken the last step to be the backlog, but that is only 115 requests. The new primary first sent an acknowledgment on every connection that had been active in the last 2 s,
and the replies queued behind those. Now only those of the last 50 ms get one at once, and the others follow in order of their last activity.

| Told at once; the rest, a millisecond | Pauses at 9 crashes: least, median, worst |
|---|---|
| 2 s; 64 | 28, 38, 45 ms |
| 50 ms; 64. Chosen | 22, 28, 45 ms |
| 50 ms; 16. In a crowd, a client that does wait might reach its timeout first | 22, 24, 73 ms |

**Result.** `bench/table crash --crashes 15 --no-bare`, three times in turns on 32 cores that ran nothing else. The host was busy during the third pair.

| | Median, ms | Worst, ms |
|---|---|---|
| 9f53f1e | 73, 72, 82 | 86, 79, 97 |
| 4dae2db | 24, 24, 27 | 26, 30, 38 |

In the lab a probe is answered within the sender's own system call. How often a real hypervisor holds up a kernel for 15 ms is not measured.

**False failovers.** `bench/table unprovoked-mean --soak-minutes 1.5` ran twenty times, on a build just before 1e26dde, and had none in those 30 minutes. The lab and its clients had four cores,
on a machine that ran the whole test suite, the models, the simulator and other labs meanwhile. The runs' worst pauses were 28 to 179 ms.
