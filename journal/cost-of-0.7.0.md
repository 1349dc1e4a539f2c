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
