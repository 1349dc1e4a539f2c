# Why the hot audit failed

**Problem.** `python3 -m tests.audit all DIR hot-1 hot-2 --seed 901` failed on 32 idle cores. Clients waited up to 10 s, and a replica was not ready again in 60.

**Method.** A throwaway patch had each replica note its role, lag, work, disk wait and checkpoint four times a second. The leader also noted what kept it from
sending more to a laggard: the window, that one's disk, the pace, or its own reads. The runs were on 32 virtual AMD cores that ran nothing else, each part by itself.

The two failures have different causes. In three of six runs a rejoin took 54 s or more while no client waited 0.7 s.

## The rejoins

| Seen | Cause | Change |
|---|---|---|
| After a freeze of 2 s, a replica stayed 2 to 4 s behind for 30 s. Its server was not busy, and the leader mostly waited for its own reads | One read of 1 MiB at a time, with a rest after any write of over 2 ms. The load is 156 MB/s | A read also covers twice what the log gained during the last |
| By reading: the [pace's floor](catch-up-pace.md) was not kept | Credit above 1 MiB was dropped, which is 5 ms of this load | It lasts 100 ms |
| A wiped replica waited 15 s for a checkpoint, and copied two or three | The writer rests twice as long as it writes, and chases the server. A log of 1 GiB holds about 6 s | No rests while a peer waits |
| In the unit test of the first change: a reader never reached the cache | The cache's edge moved on during every read | The edge waits for it. This came after the runs below |

Seconds from each fault until all three were ready and every client was answered:

| | Freeze | Cut | Crash | Wipe | Parts that held |
|---|---|---|---|---|---|
| Before | Over 60; 30 | 21 | 54 | Over 60 | 1 of 3 |
| With [turns that do not depend on prices](fair-rounds.md#turns-that-do-not-depend-on-prices) | 30; 37 | 5; 11 | Over 60, twice | Over 60 | 0 of 3 |
| And the reads and the credit | 5; 5 | 4; 4 | 20; 29 | 35, with two copies | 3 of 3 |
| And the hurried checkpoint | 52; 5 | 29; 7 | 38; 21 | 18, with one | 2 of 3 |

The freeze of over 60 s, and the 52, 29 and 38 of the last row, are from a machine's first run.

## The long waits

They came in the first runs on each new machine: 6.8, 5.2 and 1.8 s on one, and 7.8 s on another, with the changes above. In the eight later runs none was over 0.7 s.
Mostly the log's writes then took 0.1 to 0.7 s, the group carried 50 to 80 MB/s, and the server was a third busy. Of 484 late connections in `hot-1`, 481 were uploaders.

The audit's disks are in memory, and a new virtual machine is slow to get pages that it has never touched. Up to 48 MiB then queued for the disks, in front of
TCP's acknowledgments. [Rationing input](input-ration.md) has the evidence and the fix.

## A trace on a new machine

Four runs of `hot-1` with seed 901, each alone on one virtual machine of 32 cores:

| | Freeze, s | Cut | Crash | Longest wait | Verdict |
|---|--:|--:|--:|--:|---|
| 5fab67cf, the machine's first | Over 60 | | | 6.6 | Failed |
| The same, 20 minutes later | 6 | 6 | 20 | 0.6 | Held |
| 8990fbee, 47 minutes after that | 59 | 9 | | 11.0 | None: we stopped it after two minutes, and lost its logs. That wait is from the load's own report |
| The same, 12 minutes later | 7 | 58 |  | 6.7 | None, likewise |

The machine's speed varied too much for these to show whether 8990fbee helps or harms. In the last, uploads fell to 60 to 110 MB/s for 20 s, and most of the slow rejoin came after that.

In the first, the logs mostly took 35 to 110 MB/s of the 150 that were offered, and these added up:

- The returning replica was twice [told to skip its backlog for nothing](bugs/hiccup-cost-a-laggard-its-state.md). Only this is fixed.
- Checkpoints took up to 29 s, so it waited 13 s for one. Its log passed `log_size` meanwhile and was dropped, which made the first copy useless.
- For 4 s a backup's server ran next to nothing, and for 2 s the primary's. Both counted as busy, and were cutting. What they waited for was not traced.

## Wrong guesses

- **That a returning server is too slow, so that the primary must rest more.** The primary's was 55% busy, and the laggard's waited for entries.
- **That the long waits were [input starved by a rest](bugs/rest-for-a-backup-starved-input.md).** They came with no rest too.

## What is left

- With `log_size` at 1 GiB, all three cut without a pause, and so does a replica that is catching up.
