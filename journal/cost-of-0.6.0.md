# What do the fixes of 0.6.0 cost?

0.5.0 (ca274355) and a build from shortly before 1e44cac9, whose own commit was not kept, took three turns each, after one to warm up, on a 32-core AMD EPYC machine that ran nothing else. The command was
`bench/table --no-bare --warm-up 2 --seconds 4 --crashes 4 crash latency upload download redis`. In the last turn of 0.5.0 the host took processors away for 13 s, and otherwise for under one.

| Measure | 0.5.0 | That build |
|---|---|---|
| Worst pause of four crashes, ms | 30, 29, 28 | 26, 25, 28 |
| Worst in the rejoins | 23, 38, 43 | 33, 30, 43 |
| p50 at the mean load | 1.86, 1.84, 2.21 | 1.74, 1.98, 1.94 |
| p99 | 3.36, 3.36, 4.16 | 3.07, 3.42, 3.49 |
| Upload, MB/s | 372, 387, 361 | 594, 399, 418 |
| Download | 1,704, 1,696, 1,499 | 1,674, 1,637, 1,703 |
| Redis, thousands a second | 244, 271, 228 | 264, 237, 248 |

No loss stands out from the spread. Without the disturbed turn, downloads are 2% slower and Redis 3%, which these runs cannot tell from noise.
The fixes were not timed one by one, and the rows for Samba, quotas, crowds and the hot load were not run.

## With the budget for buffers, the clocks' hold and checked rebuilds

The same command, on a like machine, with no turn to warm up.

| Measure | 0.5.0 | afa6a0dd |
|---|---|---|
| Worst pause of four crashes, ms | 27, 28, 29 | 27, 26, 28 |
| Worst in the rejoins | 26, 19, 33 | 23, 21, 26 |
| p50 at the mean load | 2.03, 2.08, 2.05 | 2.11, 2.08, 2.03 |
| p99 | 3.62, 3.58, 3.55 | 3.58, 3.90, 3.58 |
| Upload, MB/s | 379, 366, 545 | 390, 377, 392 |
| Download | 1,659, 1,609, 1,596 | 1,516, 1,645, 1,671 |
| Redis, thousands a second | 248, 243, 231 | 241, 212, 241 |

The medians are within 3%. Redis's mean is 4% lower, from one slow turn.

## With the ration of input, and crowds that leave

The same again.

| Measure | 0.5.0 | 5fab67cf |
|---|---|---|
| Worst pause of four crashes, ms | 27, 26, 26 | 26, 28, 28 |
| Worst in the rejoins | 30, 23, 35 | 23, 22, 32 |
| p50 at the mean load | 1.82, 1.92, 1.81 | 1.81, 2.00, 1.89 |
| p99 | 3.10, 3.39, 3.07 | 3.07, 3.49, 3.42 |
| Upload, MB/s | 377, 385, 395 | 397, 567, 402 |
| Download | 1,713, 1,753, 1,677 | 1,660, 1,693, 1,607 |
| Redis, thousands a second | 288, 296, 289 | 247, 255, 270 |

Redis is 12% slower, which is outside the spread.

## The roll

All five nodes rolled from 0.5.0 to 5ac108f3 under checked load, once for each server, on a quiet Intel machine of 32 cores. Clients were routed away from each gateway before its turn. There was no reset or wrong byte.
The worst pause was 30 ms for diod with 3,125 connections, and 35 ms for Samba with 300.
