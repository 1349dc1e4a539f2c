# A crash on paths that lose 5%

**Problem.** Five simulator seeds of 35,000 missed 1.5 s, all at 5% loss. Each fix shifted every seed, so we could not tell whether it helped.
`simulate loss` gives each seed that loss and one crash or deposed primary. **15 of 10,000 missed.**

| In those 15 | Seeds |
|---|--:|
| The takeover was over in 160 ms, or only a backup had crashed. One link then stood still | 5 |
| A takeover of 0.6 to 1.2 s, with a backup's patience often stretched to 500 ms by resent beats, and more timeouts after it | 8 |
| The same, and the new primary handed over for a path that was no better | 2 |

## Options

Seeds 1 to 4,000, but for the first row. The pause lasts until a client has had three replies. Each row from the third on is a change to the second.

| | Missed | Takeover: p90, p99, ms | Pause: p90, p99, ms | Hand-overs for a path, in 1,000 seeds |
|---|--:|--:|--:|--:|
| As it was (10,000 seeds) | 0.15% | 541, 883 | 726, 1,130 | 58 |
| Three unanswered probes end a leader, whatever the jitter (701e578) | 0.18% | 509, 812 | 700, 1,160 | 54 |
| A lost race is borne for 100 ms | 0.18% | 503, 812 | 695, 1,143 | 20 |
| No hand-over for a path at all | 0.18% | 505, 812 | 695, 1,143 | 0 |
| TCP resends after 20 ms, instead of 200 | **0** | 90, 151 | 135, 412; worst 664 | |

We expected the probes to halve the misses, since they are not resent and so need no allowance for it. They moved the middle of the distribution and left its tail, so we dropped them.
Remembering a slow grant 32 times as long, so that leases stay long, gave 30 misses in 24,000 seeds instead of 43. That is barely more than chance, and one hiccup would slow a failover that takes a gateway along.
More patience before a leader steps down changed nothing.
The short wait before a hand-over [missed promise 4 elsewhere](bugs/full-network-causes-a-needless-hand-over.md). Votes on both links were not built: a commit needs the control link to move anyway.

## Why the tail stays

A link is a TCP connection. A segment that is lost three times running after a timeout arrives 1.4 s late, and nothing behind it passes. At 5% that is one lost segment in 8,000, and a
second of service loses dozens. With one replica dead, no second path is left. Dialling again is no cure, since a lost SYN costs a second. Only a transport
with its own timers would do better, and the kernel has one: links ask for a least timeout of 20 ms, which Linux grants from 6.15 on. That is the last row.

The simulator keeps 200 ms and its limit of 1.5 s, because older kernels are supported. So a run of 100,000 ordinary seeds should expect 4 to 20 of these misses, by the rates of two long runs.
0.4.0's manual said that the promise was sometimes missed from 1% loss on.
