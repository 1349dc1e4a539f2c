# Bringing a crowd's replica back

**Problem.** With 3,125 signed Samba sessions, a model tester saw rejoins of 46 to 91 s, on 12 and 20 cores of a machine with other work. The joiner began 8 to 13 s behind, and gained only the primary's idle time, which was 3 to 15%.
It then cut a checkpoint just as it became ready. A crash was scored at up to 2.7 s, and once at 5 s on a starved host, though no takeover took over 0.4.

Figures are of one virtual machine with 32 AMD cores (Zen 5), with the replicas' state in memory. *Quiet* means that it ran nothing else.

## The measure

A crash's figure covers the 7 to 25 s in which the lab ends the machine's processes, so a rest or a cut in that time passed for the failover. `samba-faults` now says when each step's worst pause began, and what the replicas were doing. It drops no pause.

For the rest we kept one joiner's state folder, and ran its checkpoint and 16 s of its log under each runtime that we tried. That is the same work every time, and its digest checks it.

## Where a rejoin goes

These are single quiet runs. The primary crashed as soon as the joiner was ready.

| | dc86395c | 461ac86b | c22e8cb0 |
|---|--:|--:|--:|
| Cores; requests a second | 32; 6,000 | 32; 7,500 | 12; 6,000 |
| The cut and the copy, s | 1.9 | 2.4 | 2.4 |
| The restore | 2.9 | 2.9 | 3.5 |
| The replay | 11.7 | 14.8 | 14.6 |
| **Ready after** | **16.6** | **20.1** | **20.7** |
| Most behind, s | 5.9 | 6.2 | 7.3 |
| Each 0.2 s's worst pause: the median, the ninth decile and the worst, ms | 6; 16; 63 | 9; 32; 117 | 10; 27; 136 |
| Before it, the primary's server and its node's thread were busy, % | 70; 56 | 79; 62 | 76; 58 |
| The crash, ms | | 147 | 46 |

So this machine, when quiet, does not show the tester's figures, even with the old code. A joiner's server is busy all the time, and its node's thread half of it.

**The limit.** smbd's own code takes a third of a core. The checkpoint is 1.4 GB, which takes about a second to copy and another to load. A joiner that began 2 s behind, and ran nothing but smbd, would be in step after 3 s.

The second and third runs had a second rejoin, 7 to 8 s after the crash. Those took 33 s, with the [early rest](#the-replay-is-no-cheaper-than-the-run), and 26. The joiner first waited 7.4 and 6.4 s for its source, which does not cut while a sweep is about to make its present checkpoint an agreed one.
That wait adds to the time, and not to the lag. In the last of them [one connection stalled](#one-connection-that-stalled).

## The restore

| Quiet, s | Before | Now |
|---|--:|--:|
| The restore, in turns | 2.79, 2.63, 2.84 | 1.72, 1.86, 1.81 |
| The first 2.1 s of log | 2.54, 2.34, 2.39 | 2.24, 2.28, 2.14 |

Half of the restore ran on one thread: 0.4 s to decode 2.3 million regions, 0.36 to find their pages, and 0.3 more. The 24 branches then kept only 13 cores busy. These changes were not measured apart:

- Eight carriers decode the regions. They count references atomically, and take the heap's blocks in batches, or its lock would have put them in a row again.
- A process is compared with its mould in one pass, outside the common lock. Before, each of its 741 regions was looked up under that lock.
- A short run of pooled pages needs no allocation. In a cut on 32 cores, the heap's lock had been a tenth of all samples.
- The crowd is shown its pages after 96 turns, and not 256. Each of those turns takes a millisecond.

What is left is Linux's fork: 57% of 11 to 15 s of processor time, and half of that to enter 330 written mappings in their relatives' trees. So four cores still need about 4.4 s.

## The replay is no cheaper than the run

A second of log takes a joiner 0.68 s, and took the primary 0.70. Of that, smbd's own code has 49%, the runtime 28% and the kernel 23%. The switch between processes is about 15 points of the last two, and no other function has over 1.1%.

A replay knows whose turn comes next, so we tried to use that. **Nothing here was kept.** The code is in the commits "Try to have the next processes wait, warmed, on other cores" and "Try to prefetch a process's own memory as it gets the turn".

**Waiting on other cores.** The next two processes were woken ahead, each on a core of its own, where they loaded their memory and spun for the turn. The guess was right for 87% of the turns. These are single runs on four cores of the busy machine.

| µs a call, in each 2 s | |
|---|---|
| One core | 6.9, 6.9, 6.6, 6.1 |
| Three, loading nothing | 8.0, 7.6, 7.3, 8.3 |
| Loading the heap | 6.3, 5.8, 5.9, 6.1; and under a profiler 7.9, 9.8 |
| And a line for each of the page tables' | 7.7, 6.9, 6.6, 7.2 |

A cache line takes 220 to 330 ns between these virtual cores, so what all processes share costs as much to move as the switch did. A tenth at best is not worth two more cores, on machines whose trouble is that they have too few. Cores that share a cache might do better.

**Prefetching as a process gets the turn.** Each switch drew one plan at random, which gives 6,700 turns for each and resolves about 1%.

| Plan | Lines | µs a turn |
|---|--:|--:|
| None | | 89.1 |
| One line of each page of the heap | 163 | 90.6 |
| The runtime's records of the process, before the switch | | 89.6 |
| One line for each of the 40 or 100 busiest 32 KiB of code | 40; 100 | 90.2; 89.6 |
| The 200 busiest pages of code | 200 | 89.2 |
| One line for each of their page tables | 14 | 88.5 |

A coarser comparison had shown 3 to 6% for the first of these, and for the 43 to 771 lines that each process had lately written. That was its noise. The whole heap, and lines learned from other processes, lost even there.
We had guessed that 25 µs of a turn were misses that could overlap. [An earlier attempt](crowds.md#each-change) guessed the same.

**An early, small rest.** A primary with a backlog serves several requests in a turn, which is cheaper for the joiner too. So we let it rest for any joiner while input waited under 30 ms. At 7,500 requests a second it was then 74% busy, for 78, and the replay took 20 s, for 15 without. That joiner also began most of a second further behind. So it gained nothing.

## Rests that keep the promise

Two rests took no account of clients. One was up to three quarters of the time, for a best backup that is 250 to 500 ms behind, which a new primary's only backup often is. The other was the whole quarter for a joiner that gains nothing, for 17 s at a time.

| Option | |
|---|---|
| No long rest for an only backup | It leaves the same pause with two slow backups, and the second rest |
| Always shrink the rest from 100 ms of waiting | A server that is overloaded anyway would never get a slower backup back |
| **Shrink it from 100 ms, or from a third more than the least wait since that backup fell behind** | Clients who ask again only when answered wait a third longer beside the usual rest, so they still pay it. A crowd's wait grows much faster, and stops it |

The price is that a backup which is too slow for a busy crowd is no longer kept ready at the crowd's expense. `status` then says that it is not.
This was tried in the unit test's model, and not on a starved host. The bugs are [the rests](bugs/rest-for-a-backup-paused-a-crowd.md), [the cut](bugs/joiner-cut-as-it-became-ready.md) and [the copy's price](bugs/shortcut-was-priced-by-an-empty-server.md).

We left readiness at 500 ms of lag. In four crashes at the moment that a joiner passed it, clients waited 46 to 147 ms, apart from the connection below.

## One connection that stalled

In one of those runs, a single request had no answer for 7.7 s, until the run ended. It began in steady work, just after a hiccup of 95 ms. All others had a median of 1 ms meanwhile, and it lasted through a failover, so the wait was in the server's own state.
It did not come again in 260 s with 2,400 sessions, while the primary was stopped for moments. With 100 sessions and longer stops it came once in 80 s, for 5.1 s, and a few others then waited behind it. As they begin work on starved cores, one request often waits a little over 5 s, which is when Samba tries a lock again.
We suspected the newest changes to the turns, wrongly. One request was still waiting after 2.3 to 2.8 s in 2 of 12 such starts at dc86395c, and in 5 of 19 **with bare Samba**. Two more there, which we let end, lasted 8 and 11 s. We take the stall at full size for the same, but did not trace it.

## On a slower machine

`bench/table --crashes 1 samba-faults` ran in turns on a machine with slower cores, whose host took some of them away. 4ced17d7 has the bounded rests, but not the quicker restore. It also has others' changes to the turns, with which two of its runs were overloaded before any fault.

| | 35752bd5 | 4ced17d7 |
|---|---|---|
| Seconds of processor time that the host took | 81; 21; 0 | 38; 1; 51 |
| The crash, ms | Did not end in 420 s; 720; 81 | 556; 977; 849 |
| The rebuild's worst pause, ms | Likewise; 866; 608 | **1,713**; 639; 628 |
| Ready after, s | Likewise; 83; 35 | 140; 39; 60 |

There the server has little or no idle time, and the host decides. **The targets of 300 ms and 25 s are missed,** and one rebuild missed the promise.

## What stands in the way

A joiner needs *busy / (1 - busy)* seconds for each that it is behind. At 70% that is 2.3, and at 90% it is 9. From a start of 5 s, 25 s in all needs a server that is under 80% busy. A slower host therefore needs more groups, or a cheaper run, and the profile names no large part of ours to save.
