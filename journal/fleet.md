# The fleet on separate machines

**Problem.** Every figure so far came from one machine, where replicas share CPUs and a crash keeps
the page cache. The aim was 128 groups on 384 replica machines. [Another file](earlier-figures.md#many-groups) has
the last figures; this is the order in which things got in the way. Steps 1 to 7 all ran the same
early build, and steps 8 to 12 the code of 0.2.0, whose [figures](#the-run-of-128-groups) follow them.
No step is a change to the programs.

The earlier runs, none with a reset or a wrong byte:

| | 8 groups | 13 groups | 8 groups | 25 groups |
|---|---|---|---|---|
| Cores of a replica machine | 2 | 2 | 4 | 4 for first primaries and hot groups, else 2 |
| Connections | 25,000 | 40,624 | 25,000 | 78,126 |
| MB/s in, out | 133, 210 | 216, 83 | 133, 210 | 416, 160 |
| Seconds before the first fault | 40 | 300 | 68 | 300 |
| Latency p50, p99, ms | 20, 500 | 15, 195 | 6, 18 | 8, 46 |
| Worst pause with no fault, ms | 1,706 | 1,701 | 312 | 1,458 |
| One crash; a quarter crash, ms | | 215; 181 | 95 | 235; 210 |
| A third cut off; its rejoin, ms | | 518; 2,160 | | 219; 549 |
| Unprovoked failovers | 0 | 0 | 0 | 1 |

## 1. Getting machines

We asked for 52 machines and got 43, asked for the remaining 371 and got none, and ten minutes later
asked for 52 and got 35. That fixed the largest size at 25 groups, on machines of two sizes.

## 2. A recording that proved nothing

The first independent check ran through 49 faults and reported promises 1 and 2 broken: all 3,536 of
the recorder's connections were reset, beginning 15 s before the first fault. The load generator
beside it lost nothing. diod's own log said `getnameinfo: Temporary failure in name resolution`. The
generator binds to the address that `/etc/hosts` lists, the recorder took the machine's default
address, and diod drops a client that it cannot look up. We listed that address and repeated the
same seeded faults, with three more to pass 50. All four promises that were tried held,
over 3,894 connections and 19 takeovers, and the longest pause was 330 ms.

We had checked that the recorder was running, and not that it was getting replies. That cost six
minutes.

## 3. Two cores are too few for a primary here

The sizing guide said two cores for a mean group. Eight groups on such machines carried their load
and lost nothing, but paused for up to 1,706 ms with no fault at all.

**Wrong guess: the downloads.** We cut them from 25 to 5 MB/s a group and went to 13 groups. The
worst pause before any fault was 1,701 ms. The primaries were as busy as before, which points to the
number of packets and not their bytes.

**Not the disk.** Writes on the primaries averaged 0.7 ms or less in every second sampled.

**The CPUs.** On a primary, the replica and its server used 0.5 core. The two processes that tunnel
the machine's network used 0.6, the hypervisor took 13 to 18% of both cores, and about 13% was idle.
Measured from outside, the busiest primaries were at 100%. The four groups that paused for over a
second were four of the five with the most connections.

To test that, we gave the hottest group's load (5,124 connections) to one group on larger machines:

| Cores of each replica | Seconds | Worst pause with no fault |
|---|---|---|
| 2 | 300 | 1,701 ms |
| 8 | 60 | 138 ms |

Later the first run was repeated on four-core machines, with its full downloads. The worst pause fell
from 1,706 to 312 ms, and p99 from 500 to 18 ms. The sizing guide now says four.

Starved as they were, no two-core primary in these runs was deposed without cause.

## 4. A rejoining backup competes with clients

The worst pause of the 13 groups, 2,160 ms, came not at a failover but 4 s after a partition healed.
That group's worst in five minutes without faults was 274 ms. Its primary had 15 s of log to send to
the returning machine, on two cores that were already full, and a socket's send queue stood at 2 MB.
We infer that catching up takes whatever it can get. Pacing it by the clients' latency has not been
tried.

## 5. With four-core primaries, one path is left

At 25 groups the median latency halved, and twelve failovers at once were no slower than one.
All the pauses over 607 ms belonged to the hottest group, and to just one of the four client machines
that loaded it. That suggests a backlog on one link, not a stalled server. We did not find its cause.

One group whose primary had not been cut off failed over as the partition healed. Its logs say only
that the primary fell silent. Changing the partition touches every machine's tunnel, so the silence
may have been real, but 84 such changes during the run of 13 groups had deposed nobody.

## 6. The summary could not tell a fault from the noise

`bench/fleet summary` reported stretches in which any group paused for 60 ms. On these machines the
whole run was one such stretch. `--during` now gives each group's worst pause in a named period.

## 7. 30,000 connections

The first try never started: one client machine ran out of local ports. With four clients the group
kept every connection through a crash, with a pause of 197 ms, and a second pause of 352 ms came 5 s
later. The run failed at its end, with 1,718 ms, when one generator finished verifying before the
others and closed 7,500 connections. diod's cost for each departure was known from the lab. New here
was that it made the primary's copy of the server lag enough to hand over, which took 9 ms and lost
nothing.

## 8. Watching the machines this time

Step 5 left two things unexplained, so each machine now also logged its own stalls, stolen CPU,
retransmissions and links with a queue or a backed-off timer, once a second. The replicas of a group
sent each other a numbered datagram every 20 ms, which tells a silent path from a silent process.

Eight groups on four cores passed, with a worst pause of 431 ms. That was the hottest group again,
and again in the load's first ten seconds; the logs did not say why. Its latency was worse than in
step 3 (p99 34 against 18 ms), on other machines and over a run with more faults.

Its crashed replica never caught up. The pace was not what held it: the primary's socket had 1 to
2 MB in flight at a round trip of 50 to 80 ms, on a machine with a fifth of its CPU idle. The lag
shrank by about 0.2 s a second at best. So in the large run the hot groups got eight cores.

## 9. One cell of 128 groups never became steady

This time all 416 machines were granted. Every group formed, but `status` found replicas silent that
were running, and only 8 of 32 client machines got as far as starting their load. The gateways logged
21,445 times that a group had no primary in reach, and primaries handed over 2,041 times, always for
a lost path to a gateway. Only one was deposed by its backups, so the paths within groups were sound.

**Wrong guess: our own polling.** All 32 client machines were asking 384 replicas for their status
over and over. But the warnings went on at nearly the same rate after that had stopped.

A gateway with no load used 1.1 cores, against 0.24 beside a stand-in, and its machine 3.7 of 8. The
client machines sent hundreds to thousands of loss probes a second. These tunnels are documented to
change their way of working above 256 machines, but the same 416 then carried the full load with 48
peers for each client. So it is the number of peers, and we cannot say whether a real network would
mind. We had expected every gateway talking to every replica to hurt first, but at ten times this size.

Two of the eight generators could not open their connections. The other six saw pauses of 1.3 to 38 s,
but no reset or wrong byte before we stopped them.

Two things are ours whatever the network did. A gateway keeps links and leases for groups that it has
no client for: each needed about 16 of the 128. And a primary hands over when it loses one gateway,
which helps nobody if that gateway is losing everyone.

Ten minutes of machine time were left, enough for one run. We spent it on eight cells of 16 groups,
since 25 was the most that had ever worked. That also lowered the hottest group from 3.06 times the
mean to 1.73.

## 10. A crash beside a backup that is far behind

One hot group's path to a backup began to lose packets. The link fell silent three times in the
half minute before the crash, and that backup was 7 s behind. The other backup had the whole log, but
needed the laggard for a majority. It sent the backlog over a path that was as bad, with 240 to 430
retransmissions a second and its CPUs idle. It served after 8,071 ms, and the worst client waited
10,454 ms. A majority was alive throughout, so this misses the aim of 1.5 s, although
[the promise](../docs/promises.md) is made only while both backups are ready, and that one was not.

[Several connections for a link](link-congestion.md) were built for a path that is long, not one that
drops packets. Here many of them were backed off at once. Whether they made the loss worse is untested.

## 11. Pauses with no fault

| Pause | What the logs show |
|---|---|
| Up to 6,055 ms, over the first 75 s | The primary resent 200 to 340 segments a second, mostly to one backup, which fell behind. An eighth of its CPU was stolen, and both backups saw gaps of 100 ms in its datagrams. Once another had taken over, the group's worst was 393 ms. |
| 2,508 ms | The hypervisor took 3.4 of the primary's 8 cores for 5 s, and its datagrams were lost or late. |
| 693 and 669 ms | One client machine only. The primary lost its path to that gateway and handed over. In one case we caught its links backed off up to four times. |

Of 384 replica machines, 358 never saw a gap with a lost datagram in the steady five minutes. The
three that lost the most were in groups that paused for 575 to 6,055 ms. A primary that is slow but
not silent keeps its place, and that is what made the first pause long.

The last row looks like step 5's pause on one client's path, but that one hit only uploaders, and
proves nothing about it. No primary was deposed at a heal this time, with 128 machines rejoining, so
that stays unexplained too.

## 12. A cut is not instant on 416 machines

Most provoked failovers paused clients for 600 to 800 ms, though the takeovers took about 75. The
pause grew with the moment of the takeover: 112 ms for the first, and 750 for those 0.8 s later, and
many of the late ones were hand-overs for a lost gateway. We infer that the cut reached the client
machines first. Next time the victims should cut themselves off, at an agreed time.

One of the 32 machines that we crashed had stopped being a primary two minutes before, so 31 were.

## The run of 128 groups

It had eight cells of 16 groups, on 416 machines, and lost nothing. Three groups paused for more than
1.5 s: 10.5 s at a crash (step 10), and 6.1 and 2.5 s with no fault (step 11). There has not been the
machine time to repeat it.

Each column is one run of [`bench/fleet load --seconds 0`](../bench/README.md#the-fleet) with diod,
ended by SIGTERM after the last failure. A cell has four client machines, with 8 cores and a gateway
each. Rates and cores are for the 305 s before the first fault.

| | 8 groups | 128 groups, in 8 cells |
|---|---|---|
| Commit | e461242 | 063fd94 |
| Replica and client machines | 24, 4 | 384, 32 |
| Cores of a replica machine | 4 | 8 for the 19 hottest groups, else 4 |
| The hottest group's load, against the mean | 1.46 | 1.73 |
| Connections, all verified at the end | 25,000 | 400,000 |
| Resets, wrong bytes | 0 | 0 |
| Requests/s | 48,400 | 774,800 |
| MB/s in, out | 133, 210 | 2,129, 3,367 |
| MB/s in for each group | 16.6 | 16.6 |
| Latency p50, p99, faults included | 8, 34 ms | 11, 50 ms |
| Worst pause before any fault: the median group's, and the worst | 121, 431 ms | 168, **6,055 ms** |
| Groups that passed 300 ms before any fault | 1 | 21 |
| Unprovoked failovers | 0 | **4** |
| Cores used by a replica: median, most | 0.8, 1.0 | 0.8, 1.5 |
| By its whole machine | 1.7, 2.5 | 1.6, 3.1 |
| By a gateway | 0.8, 0.8 | 1.2, 1.4 |
| One gateway core carries: requests/s, MB/s in, out | 15,000, 42, 66 | 20,000, 56, 88 |

The load is offered at a fixed rate, so equal rates for each group show that both sizes kept up, not
how much more they could carry.

A crashed machine is cut off first, so that nothing gives it away, and then loses power. The quarter
of the 128 groups had their processes killed instead. The third that is cut off, for 15 s, is one
machine of each group: the one that had crashed, if any had. Each figure is the longest that a client
waited, in ms, with the median over the groups in brackets.

| Failure | 8 groups: those hit | The others | 128 groups: those hit | The others |
|---|---|---|---|---|
| One primary crashes | 103 | 136 (43) | 561 | **1,676** (85) |
| It returns | 39 | 145 (54) | 104 | 415 (89) |
| A quarter of the primaries crash (2; 31) | 162 | 46 (33) | **10,454** (652) | 332 (84) |
| They return | 187 | 96 (70) | 495 (147) | 291 (110) |
| A third is cut off: groups that lose their primary (1; 42), and the others | 145 | 278 (77) | 804 (660) | 795 (115) |
| That third rejoins together | 150 (72) | | 393 (113) | |

Of the 74 provoked takeovers among the 128 groups, 73 took at most 153 ms and paused clients for at
most 832 ms. These pauses cannot be compared with the 8 groups'. A cut took most of a second to
reach all 416 machines, and many primaries lost their gateways before their backups lost them. The
two groups that were hit first in each mass failure paused for 102 to 118 ms.

The 1,676 ms was the group of step 10, 20 s before its crash. Of the 128 groups, 124 were protected
10 s after the rejoin. The hottest of the 8 groups was still degraded after 45 s.

### Its rehearsals in a lab

Each row is one run of `bench/fleet rehearse` at 063fd94, with its state in memory: the 128 groups on
32 CPUs, and the rest on 16.

| Options | Connections | Requests/s | MB/s in | Resets, wrong bytes | Worst pause | Cores: replicas, gateways |
|---|---|---|---|---|---|---|
| `--groups 1 --connections 3000` | 3,000 | 5,800 | 16 | 0 | 81 ms | 3.5, 0.6 |
| `--groups 1 --connections 30000 --intensity 0.1` | 30,000 | 5,700 | 16 | 0 | 106 ms | 4.0, 0.6 |
| `--groups 8 --intensity 0.25` | 25,000 | 12,000 | 33 | 0 | 95 ms | 11.8, 1.5 |
| `--groups 128 --connections 12800 --intensity 0.1 --set 'log_size="64MiB"'` | 12,800 | 2,400 | 7 | 0 | 616 ms | 18.2, 1.2 |

No group failed over unprovoked in the 10 s before the first crash. With 32 of 128 primaries crashed
at once, the worst pause was 127 ms. The 616 ms came at the end, when every group paused.

## One cell again

Commit aea128c ran one cell of 16 groups, laid out as each of those eight, and passed at its first try.
[Another file](earlier-figures.md#one-cell) has the figures. Three groups had run for 15 s beforehand, on
f762d35, to try the scripts; their worst pause was 52 ms.

On 52 machines a cut arrives everywhere at once: the nine takeovers came within 40 ms of each other, and
paused clients for at most 179 ms. That supports step 12's reading of its 600 to 800 ms.

No primary left for a slow machine, so this run does not show that [that change](slow-machines.md) cures
step 11's pauses. Two left for a lost gateway, as two had then. This time each machine also listed its
links whenever it resent more than 30 segments in a second. That caught the 1,272 ms: one gateway's link
to the primary had 836 kB queued, a timeout behind it and a window of one segment, while both machines
had CPU to spare and the other three client machines waited at most 170 ms.
