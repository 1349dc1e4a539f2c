# The whole fleet in one configuration

**The question.** Can 128 groups in one configuration of 16 pools hold 400,000 connections and 2 GB/s for five minutes, and then go through five faults with no pause of 1.5 s?
One machine carries eight such groups. [One pool](one-pool.md) passed, but says nothing of pools that share machines, of 32 failovers at once, or of `init` and `status` across the fleet.

The smallest cluster that answers it is 16 of that pool: 129 replica machines and 64 client machines, of eight cores. Four cores were too few even for one primary and its tunnel.
We had planned 45 spares, and a trial to find the machines that the hypervisor starves. But the pool's three runs show that this comes and goes within minutes: the worst machine of the
third had just passed such a trial. So we take the machines as they come, which saves a third of the cost.

Our first cluster ran nothing. The start was set 30 s ahead, and the command took 34 s to reach the machines. They now agree on the time themselves.

## The run

One run of `bench/fleet run --groups 128 --pools 16 --skew 0.15 --settle 35 --seconds 290`, with the programs of 06cec45 and diod. The 193 virtual AMD EPYC machines were 2 ms apart,
over tunnels that use their own cores. The hypervisor took 0.7 of the median machine's eight cores, and at some moment four or more of 66 machines.

**It held the load and lost nothing. It missed both limits on pauses.**

| | 0.2.0, in [eight cells](fleet.md#the-run-of-128-groups) | Now, in one configuration |
|---|---|---|
| Machines | 416 | 193 |
| Connections, all verified; resets; wrong bytes | 400,000; 0; 0 | 399,996; 0; 0 |
| Requests/s; MB/s in, out, for 305 and 309 s | 774,800; 2,129, 3,367 | 774,900; 2,128, 3,366 |
| The least MB/s in over any 5 s, faults included | | 2,122 |
| The hottest group, against the mean | 1.73 | 1.77 |
| Latency p50, p99, faults included | 11, 50 ms | 9, 59 ms |
| The worst pause | **10,454 ms** | **4,017 ms** |
| Provoked failovers: their number, the median pause, the worst | 74, about 650, 10,454 | 86, 149, **1,685** |
| Those under 300 ms | | **69 of 86** |
| Unprovoked changes of primary | 4 | **60** |

`init` of all groups took 15 s, and `status` under load 0.4 to 0.7 s.

| Worst pause in ms: during the fault; in the 35 s after it | All clients | Without two starved client machines |
|---|---|---|
| Before any fault | **4,017** | 1,147 |
| The hottest primary crashes. Its own clients waited 118 | 1,208; **1,885** | 379; 493 |
| 32 machines crash, with 50 primaries | **1,736; 1,970** | **1,685**; 1,036 |
| A gateway dies | 1,127; 1,177 | 382; 507 |
| 20 machines lose 5% of their packets | **1,641; 1,779** | 681; 816 |
| 43 machines are cut off, with 35 primaries, and rejoin together | 1,082; **1,932** | 696; 460 |

## Every pause of 300 ms or more

Each generator records each group's longest pause in each second. Of 279,792 such records, 3,424 reached 300 ms. `bench/fleet summary` sorts them by what went on in that second.
It calls a machine *starved* if it lost 2.5 cores or more. So these are coincidences, which the next table and the nodes' logs support.

| Cause | Records | Worst, ms |
|---|--:|--:|
| The client's own machine was starved. Two machines have 2,967 of these and of the next row | 3,078 | 4,017 |
| A provoked failover, with a starved client | 9 | 886 |
| The primary's machine was starved | 182 | 1,685 |
| Every live backup's machine was | 56 | 1,199 |
| A provoked failover, with one of those two | 47 | 1,562 |
| A provoked failover with none. Its one backup, which had lost 1.5 cores, was silent for 315 ms | 3 | 445 |
| A replica was catching up | 17 | 447 |
| The client's gateway died, so it resent by its own timer | 7 | 382 |
| An unprovoked hand-over | 1 | 303 |
| None of those | 24 | 934 |

Of the last 24, two were a 216 ms silence of a group's only live backup, while its primary resent segments. Three were failovers that the summary did not match by time. In 17, a machine
of the group or the client's had lost 1.9 cores or more. **Two, of 301 and 302 ms, we cannot explain.**

| Cores stolen from a client machine, before any fault | Under 1 | 1 | 2 | 3 | 4 | 5 or more |
|---|--:|--:|--:|--:|--:|--:|
| Seconds | 13,543 | 3,443 | 2,015 | 814 | 247 | 133 |
| Its median latency, ms | 8 | 10 | 12 | 16 | 32 | 52 |
| Seconds with a pause of 300 ms | 0.4% | 0.6% | 1.1% | 4.5% | 47% | 98% |

## The bottlenecks, worst first

1. **Two client machines lost five to six cores,** and had 116 of the 118 records over 1.5 s. Their links queued for up to 0.9 s. The same groups' other clients mostly waited under 200 ms.
   Both gateways gave up their clients, but a gateway on the client's own machine has nobody to give them to.
2. **On the worse of them, the gateway made it worse.** There small requests too waited for seconds, and on the other only transfers of many round trips. A gateway
   [dropped output](bugs/queued-links-made-a-gateway-drop-output.md) whenever its replicas' answers were 600 ms old. That is fixed, and shown in a lab. The fleet has not run again.
3. **A crash leaves two machines, and every commit needs both.** In the 1,685 ms, each had lost over four cores. The successor served after 387 ms, and one uploader took the rest. Of the 17 failovers over 300 ms,
   nine had a starved survivor, one is the silent backup above, and in the other seven only one client machine waited that long.
4. **Catching up competes for a machine's tunnel.** The primary then resent hundreds of segments a second, and the good backup's answers came 200 to 385 ms late.
   The log is [paced](catch-up-pace.md), and a checkpoint's copy is not. We left that.

The hottest group did not fill its machine's network: it needed about 135 MB/s. We held it to 1.77 times the mean, because its primary had taken a whole core at 1.73 in the pool's first run.
Here that process took 0.65, and the group's p99 was 50 ms, so there was more room than we used.

Of the 60 unprovoked changes, 35 were hand-overs from a machine that had lost 3.4 cores or more, as designed, and three were returns home. Another 18 were elections after a silence, which cost at most 233 ms.
Three were for the path to the worst gateway, where [one sick gateway had caused 98](bugs/sick-gateway-keeps-primaries-moving.md), and one for a lossy path as the packet loss began.
[Patience with recurring stalls](crowded-machine.md#stalls-that-keep-coming) came after this run.

## What a machine used

| The median machine | Cores for Understudy and its servers | With its tunnel and all else | Memory | State on disk |
|---|--:|--:|--:|--:|
| One primary and two backups | 1.6 | 2.9 | 1.4 GB | 1.4 GB a replica |
| A gateway with 6,250 connections, and their generator | 0.7 | 2.1 | 33 MB, in the one gateway that we read | |
