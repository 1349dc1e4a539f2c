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
