# Crashes and rejoins at peak load

**Problem.** With [borrowed images](borrowed-images.md), crashes under the hot load still paused clients for 71 to 138 ms, against a target of 75. At twice that load a
crash cost 200 ms and its rejoin 772, and one rejoin had not ended after 40 s.

**Method.** A throwaway patch had each replica note, every 2 ms, its role, lag, log and work done. A second thread sampled the kernel's stack of a primary that stood still, and
`perf` recorded the context switches around a crash. State was in memory, on 32 virtual AMD cores unless stated, and every connection was verified.

## What each change gained

| Cause | Change | Before | After |
|---|---|---|---|
| [The table of descriptors doubled](bugs/growing-descriptor-table-stopped-the-primary.md) | It is grown at the start | The primary stood for 36 to 66 ms, mostly in a failover | Not seen again |
| [A former primary was sent its own log](bugs/former-primary-was-sent-its-own-log.md) | The leader finds where they part | It stored nothing new for 2 to 4.5 s | It is level with the log in about 1 s |
| A server that was 40 to 50% busy [parked its stacks](memory-checkpoints.md#parking-the-stacks) in a cut | Only below 25% | With parking forced, two cuts left a backup 331 and 321 ms behind, on 8 busy cores | 61 and 218 in the run before; 51 to 69 on quiet ones |
| The primary rested while its only backup was 250 to 500 ms behind, and so after each such cut | Lag that a cut added is excused while it shrinks | Up to three quarters of the time | Never, at a lag of 297 ms. Not timed by itself |
| A laggard asked the primary for a shortcut while the other backup was restoring | It runs the log while its disk has room | 509 and 563 ms | No such cut |
| [It was `ready` too early](bugs/ready-with-seconds-of-log-to-run.md), which brought the next crash into its rejoin | It keeps its lag | The cause of the first of those two | |
| With a fixed `log_size`, it dropped the log that its copy needed | What precedes the copy goes first | Seen as copies in a row, in an audit with 1 GiB | Only a unit test shows it |

The first six but for the descriptors were timed against b6e892c, in turns. That machine's processors waited 96 to 301 s for their host in each run of 90, so
twice the hot load overloaded it, with pauses of 176 to 674 ms before any fault. It shows what happens beyond the server's limit.

| Three runs each | Before | After |
|---|---|---|
| Hot: the worst pause in each rejoin, ms | 66, 92; 36, 563; 47, 31 | 114, 89; 76, 50; 47, 20 |
| Twice hot: the same | Not ended; 1,384; 998 | 869; 853; 445 |
| Twice hot: the rejoin took, s | Over 30; 23; 22 | 25; 23; 21 |

## A failover's timeline

| From the primary's last word, ms | Hot | Twice hot, with the table doubling |
|---|--:|--:|
| The successor serves | 62 | About 65 |
| It has logged the re-delivered input, at 500 to 1,100 MB/s | About 80 | About 200, after standing for 66 |
| The longest wait of any client | 79 | 205 |

Neither backup lagged in these, and the election took under 1 ms. So what follows detection is the input that piled up during it, and
[quicker detection](failure-detector.md#asking-the-kernel) shortens both. We expected a lagging successor to matter, but only one backup cuts at a time, and it stands last.

## Result

With all of the above and that detection, in single runs:

| | Crashes, ms | Rejoins, ms; with clients' BBR probes | Ready after, s | Carried | p50 / p99 over all of it, ms |
|---|---|---|---|---|---|
| Hot | 39, 31, 25 | 18, 14, 8; 42 | 5.0 to 5.9 | 25,135 requests/s | 2.2 / 9.1 |
| Twice hot | 64 | 24; 120 | 14.5 | 50,135 requests/s, 316 MB/s in and 510 out | 3.5 / 16 |

Then `bench/table crash-hot-memory` in turns with 0.4.0, three runs each on a quiet machine:

| | Crashes, ms | Rejoins, ms | With BBR probes | Ready after, s | p99, ms |
|---|---|---|---|---|---|
| 0.4.0, one crash a run | 173, 142, 143 | 423, 54, 74 | The same | 4.4 to 6.1 | 393, 77, 87 |
| d3447bc, the worst of eight a run | 40, 44, 39 | 46, 25, 20 | 141, 158, 20 | 3.8 to 9.6 | 17, 13, 12 |

At twice the load a rejoin takes 1 s for the backup's cut, 1.5 to copy, 1.5 to restore, and 9 to run the log at 1.35 times the primary's pace.

## With no fault

| The hot load, one run each | p50 / p99 / worst pause, ms | The disk |
|---|---|---|
| All three on one disk, 20 s with one checkpoint (`bench/table hot`) | 5.3 / 20 / 35; 155 with BBR probes | The group wrote 783 MB/s. Three plain writers got 1,459, and at the logs' 480 their longest stall was 4 ms |
| The same on 8 shared cores, 45 s with five | 7.0 / 22 / 70 | 835 MB/s |
| One replica down, in memory, on 8 shared cores, 30 s with two | 5.3 / 22 / 54, and 5.8 / 103 / 244 on a busier occasion. Neither worst was in a cut | |

Nothing here writes less, so the earlier p99 of 210 ms is probably gone only because this disk keeps up. Each replica writes its input twice, to its log and to its volume. Three on one disk
thus need up to 940 MB/s, and the earlier disks gave 640 to 750.

### Where the long pauses are

One run of five minutes, in memory, had a p99 of 11.8 ms and a worst pause of 143. To trace that, a throwaway patch had the clients note `TCP_INFO` at every wait of over 30 ms, through [six runs of 55 s](sweeps.md#cost).
It did not come again, so its cause is unknown.

| Pause, ms | Cause |
|---|---|
| 114 to 218 | An uploader's own BBR probe |
| 69 to 139, in the warm-up only | Heavy uploaders whose BBR was still starting |
| 33 | One uploader, 44 ms after its probe was last seen. The others' p99 was 6 |
| 40 to 59, in the three runs without sweeps | All clients were slow for a moment, with a p50 of 13 to 26. Not traced; two of those runs waited for their host |
| 6 or 7, and once 20 | The primary freezes its files |

### Half an hour

`bench/soak --preset hot --in-memory --minutes 30` ran once at 0da9c646, on 12 cores of a machine whose others were busy. It took 289 GB of input. All 9,405 connections were verified, and the primary never changed.

| MB: medians of the second quarter; of the last | Gateway | Primary | Backups |
|---|---|---|---|
| Memory | 92; 48 | 691; 660 | 779 and 771; 741 and 738. Up to 1,397 during a cut |
| Disk | | 5,917; 5,941 | 6,787 and 6,890; 6,809 and 6,905 |

So both are flat. The worst pause of each 10 s was 123 ms at the median, and 839 at most. Those include clients' BBR probes, and were not traced.

![Memory, disk and pauses over half an hour of the hot load](hot-soak.png)

## What is left

- **Redis with 1 GB and forked saves,** on 8 busy cores: crashes paused clients for 24 to 30 ms, and rejoins for 114 to 165, which misses 150. Those are Redis's own forks. They
  paused clients for 71 to 116 ms with no fault too, and `copy_page_range` was over half of the forking thread's samples. Its saves also keep the server's one core full, so rejoins took 10 to 29 s.
- **Too few cores.** The hot load needs about 6.3 for all nodes and the clients. On 8 that other work shared, a checkpoint's hashing and copying kept threads waiting for 25 ms, and downloads for up to 310.
- **The audit under the hot load has not passed.** Its one full try had 8 shared cores, a load average of 89, and `log_size` at 2 GiB. No byte was wrong, but the primary's loop ran up to 41 ms late and clients
  waited up to 1.8 s. A replaced machine copied three checkpoints, and still lagged by 0.6 s after the minute allowed. It wants repeating on a quiet machine.
- No run on disk, or with one backup, lasted five minutes.
- A backup that must run the log of a saturated server still costs that server a quarter of its time.
