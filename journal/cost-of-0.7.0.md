# What did the fixes of 0.7.0 cost?

**Problem.** Seats, doubts, old versions and the wait for a close all touch a request's path, and none was timed by itself.

**Method.** 7b5bb9a3 (0.6.0) and ac5f4258 ran in turns, three times each, on a virtual machine with 32 AMD EPYC CPUs that ran nothing else.

```sh
bench/table --no-bare --warm-up 2 --seconds 4 --crashes 4 crash latency upload download redis
```

| Measure | 0.6.0 | ac5f4258 |
|---|---|---|
| Worst of four crash pauses, ms | 27, 29, 29 | 27, 27, 26 |
| Worst pause in their rejoins, ms | 23, 23, 21 | 24, 23, 31 |
| p50 at the mean load, ms | 1.81, 1.97, 1.95 | 2.08, 2.05, 2.11 |
| p99, ms | 3.20, 3.55, 3.36 | 3.94, 3.62, 3.55 |
| Processor time of a request, µs | 390, 402, 408 | 415, 411, 419 |
| Upload, MB/s | 626, 388, 588 | 385, 399, 382 |
| Download, MB/s | 1,685, 1,766, 1,534 | 1,409, 1,566, 1,634 |
| Redis, thousands of requests a second | 278, 285, 235 | 224, 256, 238 |

**Reading.** A request takes 7% longer and 3% more processor time, and the ranges do not overlap. Nobody has traced that.
Uploads run at either about 385 or about 600 MB/s, as [they did before](cost-of-0.6.0.md). The two commits match in the slow mode, but only 0.6.0 reached the fast one here.
Downloads and Redis have lower medians, by 7% and 14%, within the range of 0.6.0. Three runs neither show nor rule out those losses.

## Traced

A profile of a lone client's requests, with call stacks, has no one culprit. What 0.7.0 added to each turn of a main thread is spread over five places, of 0.3 to 2% each:
the seats in every write's note, merging doubts, the review of the server's memory, the roll call, and following the seats. Together they are about the 3% of processor time above.
We infer that gathering made more of it, since its length was three quarters of an entry's trip. [That rule is gone](entry-pacing.md#cutting-at-the-disks-pace).

Redis's loss is within that row's noise: the same build of 0.7.0 gave 204, 216 and 250 thousand a second in three runs in a row. In its profile none of those five reaches 0.3%, since a turn there serves hundreds of requests.
Its three threads in series are all nearly full: the relay 80%, the primary's main 94% and the server's 95%. Redis itself is 44% of the last, so 440,000 a second would leave the runtime a quarter of what it takes now.
In four alternating profiles on busy cores, the runtime took 1.01 to 1.14 times Redis's own time in 0.6.0, and 1.01 to 1.15 in 0.7.0, and no function had grown. So if the loss is real, it is likelier to lie in the pacing of entries.

## The work on floods, rejoins and short turns, together

039f0699 and 1b0cdfcb took three turns each on 32 quiet AMD cores. The commands were `bench/table --no-bare --warm-up 2 --crashes 1 --long-seconds 10 peak-ordinary` and
`bench/table --no-bare --warm-up 1.5 --seconds 3 --crashes 4 latency crash`. The first run of 039f0699 waited long for its host's processors.

| | 039f0699 | 1b0cdfcb | Target |
|---|---|---|---|
| Hot load, ordinary hardware: worst pause with no fault, ms | 91, 64, 79 | 190, 84, 70 | 150 |
| At the crash | 215, 214, 158 | 232, 202, 397 | 150 |
| In the rejoin | 1,361, 671, 139 | 285, 370, 218 | 150 |
| Ready after, s | Never in 41 | 33, 35, 29 | 20 |
| Mean load: p50, ms | 1.65, 1.55, 1.50 | 1.52, 1.60, 1.49 | 1.1 |
| p99 | 2.94, 3.39, 2.78 | 3.01, 3.55, 3.14 | 2.5 |
| Cores | 3.82, 3.79, 3.74 | 3.22, 3.23, 3.12 | 3 |
| A crash: the median of four, ms | 26, 25, 24 | 30, 31, 30 | |
| The worst | 28, 27, 27 | 32, 35, 31 | 40 |

Rejoins now end, and the mean load takes a sixth less processor time. Its latency has not moved beyond the spread, and its crash costs [5 ms more](short-turns.md).
**The crash at the hot load is no shorter,** although [an earlier commit](failover-at-peak.md) had 126 to 176 ms. That one had longer rounds, which were taken back, and lacked the short turns. Which of those matters is not known.

## Redis and uploads, profiled again

7b5bb9a3 and a build just after a7b5d788 took turns on 32 quiet cores of a faster AMD machine, with their state in memory and `perf` on the primary. Each run lasted 2 s.

| | 0.6.0 | Now |
|---|---|---|
| Redis, thousands of requests a second | 453, 375 | 443, 390 |
| The primary's main thread was busy, % | 83, 89 | 73, 71 |
| Redis's own part of the server's thread, % | 47 | 45 |
| An upload, MB/s | 1,287 | 1,424 |
| The replicas' and the gateway's cores for it | 14.4 | 13.2 |

So this machine shows no loss to win back, and runs differ by more than the versions do. No function of the runtime has grown. The largest is the prefetching for `epoll`, with 7.5% in both, and entering and leaving calls takes 9%.
We changed nothing for these two rows. The mean load's extra cores go with [its number of entries](short-turns.md#the-primarys-thread-is-the-queue), which also shortens its median.
