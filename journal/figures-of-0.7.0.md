# The figures of 0.7.0, run by run

Each sitting had a new virtual machine with 32 AMD EPYC CPUs, 128 GiB of memory, one virtual disk and Linux 6.18, which ran nothing else. Such machines differ, so compare only within a sitting.
Each command is `bench/table --no-bare --warm-up 2` and what the table says, unless stated. An earlier version ran under the same harness and load generator, through `--program`.
Times are in ms, and a cell lists its runs in order.

## First sitting: 3406970f

One run each. The host took away 25 to 30 processor seconds in each five minutes.

| Arguments | Result |
|---|---|
| `samba-faults` | All begin work: 19,534. Checkpoints: 782. Crashes: 649, 502, 2,253. The rebuild: 2,286, in 63.6 s. Returns: 2,614 and 2,981, in 46.6 and 42.6 s. A replica has 4.2 GB of memory, and a checkpoint 1.45 |
| `--seconds 10 samba-flat-out` | 11,570 requests and 77 logons a second. 0.6.0 then made 7,777 and 83 |
| `samba-uploads-memory` | Signed: 349 MB/s, beside saves with a p50 of 63 and a p99 of 91. Encrypted: 420 MB/s; 37 and 58 |
| `folder-move` | A first pass of 763 MiB in 21.4 s, and the folder closed for 0.68 s. Other sessions paused for 54, against 35 before |
| `far-copy` | 4 GiB in 56.4 s, which is 61% of the path. A client was served 1.5 s after `promote` |
| `--seconds 10 idle` | 0.7% of a core |
| `--scale 0.1 rebuild-large` | Did not start: three replicas on a disk with 79 GB free have room for 6 GB of files, and the row wanted 10 |

## Second sitting: 213ae41e, in turns with 0.6.0

The arguments were `--seconds 4 --crashes 6 latency crash upload-memory upload download redis`.

| | 213ae41e | 0.6.0 (7b5bb9a3) |
|---|---|---|
| Mean load: p50 | 1.65, 1.55, 1.55 | 2.05, 2.11, 1.94 |
| p99 | 3.30, 2.85, 3.07 | 3.52, 3.74, 3.55 |
| Cores | 3.13, 3.14, 3.17 | 2.38, 2.46, 2.42 |
| A crash: the median of six | 30, 29, 29 | 27, 25, 24 |
| The worst | 33, 35, 32 | 30, 28, 25 |
| The worst in a rejoin | 23, 20, 28 | 36, 26, 18 |
| Upload in memory, MB/s | 815, 794, 825 | 867, 853, 902 |
| Its processor time, s/GB | 15.1, 15.2, 15.1 | 14.5, 14.7, 13.8 |
| Upload on disk, MB/s | 403, 400, 570 | 631, 416, 419 |
| Download, MB/s | 1,766, 1,915, 1,928 | 1,687, 1,699, 1,772 |
| Redis, thousands a second | 210, 228, 229 | 277, 260, 299 |

**0.7.0 is not faster everywhere.** Its median request is a quarter shorter, for 30% more cores, and downloads gain a tenth. A crash takes [4 ms more](short-turns.md), uploads in memory lose 6%, and Redis loses 18%, all beyond the spread.

These ran once in the same sitting.

| Arguments | Result |
|---|---|
| `python3 -m tests.audit all DIR hot-1`, as the machine's first run | **Failed.** Ten waits of up to 1,564 came before any fault. The crash paused clients for 6,449, and the replica was still copying after 60 s. Nothing was lost |
| `--scale 0.05 rebuild-large` | 5 GB at 765 MB/s, with a pause of 10. `status` foretold 1.38 to 1.93 times what was left |
| `--scale 0.07 rebuild-large-memory` | 7 GB at 764 MB/s, with a pause of 10; 1.21 to 1.79 times |
| `--crashes 1 --long-seconds 10 peak-tight` | 330 with no fault, 410 at the crash and 4,358 in the rejoin, which took 169 s. There were two elections. The host took away 500 processor seconds during these three rows |
| `samba-logons` | All had logged on after 26.4 s, and the others waited 137. As they began work they waited 2,938, and the others 1,001. Leaving took 8,633, and the others waited 181 |

## Third sitting: d5f2814c, in turns with the first version

The arguments were `--seconds 3 --crashes 4 latency crash upload-memory upload download redis`, with the bare server in the first turn. The host took away 165 processor seconds, mostly in the third turn as its figures suggest.

| | d5f2814c | b27fc74 | Bare |
|---|---|---|---|
| Mean load: p50 | 1.74, 1.49, 1.47 | 1.41, 1.57, 4.10 | 0.14 |
| p99 | 3.20, 2.82, 2.69 | 3.14, 3.33, 10.75 | 0.43 |
| Cores | 3.13, 2.99, 3.03 | 3.23, 3.48, 3.13 | 0.52 |
| A crash: the median of four | 24, 24, 32 | 74, 80, 89 | |
| The worst | 26, 24, 36 | 75, 108, 99 | |
| The worst in a rejoin | 19, 20, 32 | 40, 39, 42 | |
| Upload in memory, MB/s | 712, 827, 512 | 305, 275, 181 | 5,512 |
| Its processor time, s/GB | 14.8, 14.2, 16.9 | 13.8, 16.3, 21.3 | |
| Upload on disk, MB/s | 474, 455, 404 | 280, 265, 181 | 4,997 |
| Download, MB/s | 1,939, 1,869, 1,063 | 679, 603, 439 | 7,449 |
| Redis, thousands a second | 296, 235, 161 | 220, 194, 120 | 233 with 8 I/O threads; 54 with one |

So a crash is a third as long as in the first version, and bulk two to three times as fast. **The median request is no shorter,** within the spread.

| Arguments, with d5f2814c alone | Result |
|---|---|
| `--seconds 3 --repeat 3 latency-poll` | p50 2.08, 2.24, 2.30; p99 6.3, 6.5, 6.7. These followed the disturbed turn, while the host still took processors. The fourth sitting repeats them |
| `--seconds 3 latency-zones`, twice | 0.79 and 0.93 round trips more: p50 4.03 and 3.78, against 2.11 and 1.63 nearby |
| `--crashes 2 --repeat 3 crash-active` | 209, 219; 215, 226; 215, 345 |
| `--long-seconds 60 upload-long` | 193 MB/s, 56% of what a disk of 2,054 allows. It has no profile |
| `bench/peers --turns 3 --seconds .4`: a put | 1.09, 1.15, 1.11; with `poll` 0.68, 0.69, 0.85; etcd 1.16, 1.20, 1.25 |
| A get | 1.10, 1.14, 1.12; 0.66, 0.69, 0.85; etcd 0.73 each time |
| A save | 10.1, 9.4, 10.3; 4.8, 5.5, 5.2; diod on GlusterFS 12.1, 11.9, 11.5 |
| A read | 4.5, 4.5, 4.8; 2.5, 2.7, 2.5; GlusterFS 1.6, 1.7, 1.5 |
| `--seconds 3 --threads redis` | 195,000 a second, and 0.6.0 230,000. The server's thread was 94% busy in both, so the loss is there: 4.8 µs a request for 4.1 |
| `bench/fleet capacity 8 --seconds 8` | Eight mean groups on 15 cores: p50 10.9, p99 162. The host took away 37 processor seconds of that half minute, so it says little about a crowded machine |

**Why the far copy misses.** We sampled the mirror's card each second during a first round of 2.5 GiB. After 5 s of starting, it carried 120 MB/s for 8 s, which is the first GiB. It then fell to between 60 and 96 for the rest, and to 32 at the second GiB.
The path dropped 107 packets. That is the [overshoot after the pause at each GiB](far-copy.md#how-is-a-long-path-filled), which we had thought cured. It is not fixed.

## Fourth sitting: 8242b48b

The host took away 14 processor seconds in all. The `peak` rows had `--crashes 1 --long-seconds 10`, so none lasted the five minutes that their targets name.

| Row | No fault | The crash | The rejoin | Ready after, s | `status` over the time left |
|---|---|---|---|---|---|
| `peak` | 9, 10, 9 | 36, 45, 41 | 20, 52, 141 | 4.3, 5.6, 5.4 | 0.65 to 2.17 |
| `peak-cards` | 12 | 47 | 28 | 6.4 | 0.91 to 1.82 |
| `peak-disks` | 29, 30 | 94, 89 | 98, 146 | 24.9, 27.7 | 0.86 to 1.56 |
| `peak-ordinary` | 85, 81, 85 | 149, 168, 120 | 1,138, 230, 199 | 30.3, 30.5, 29.0 | 0.66 to 2.27 |
| `--crashes 1 crash-thrice-hot-memory` | | 314 | 708 | 18.2 | |

On limited disks, 8 to 9 s of each rejoin pass in waiting for a checkpoint, 9 to 10 in copying it, and 7 to 10 in replaying. Three times the hot load was not carried in full: 58,000 requests a second, and 235 MB/s in.

| Arguments | Result |
|---|---|
| `--seconds 6 flood-disks`, twice | Small requests waited 179 and 189, or 80 and 70 after the warm-up. An upload stood for 233 and 211 |
| `--seconds 6 flood-cards`, twice | Small requests waited 1,394 and 1,330, or 1,354 and 1,275 after the warm-up. An upload stood for 1,337 and 1,331 |
| `--seconds 2 --repeat 3 latency-poll` | p50 1.12, 1.10, 1.06; p99 2.14, 2.46, 2.34; 7.5 cores. A lone client: 0.58, 0.52, 0.58 |
| `samba-faults` | All begin work: 16,141. Checkpoints: 446. Crashes: 638, 743, 2,339. The rebuild: 566, in 47.3 s. Returns: 546 and 1,120, in 39.0 and 46.4 s. The third crash was the long one in the first sitting too |
| `python3 -m tests.audit all DIR hot-2 --seed 2` | **Failed** promises 4 and 6. After all three crashed, clients waited 9,792, and one replica's disk still counted as stuck a minute later. The wiped disk cost 209. No loss was found |

## The release's code beside 0.6.0 and the first version

Commit 9f7a1e33, in three turns on 32 virtual AMD cores. The host took processors away during the first turn, and this machine was slower than those above.
The command was `bench/table --no-bare --warm-up 2 --seconds 3 --crashes 4 latency crash upload-memory upload download redis`, with `--program` for the old versions.

| | 0.7.0 | 0.6.0 | b27fc74 |
|---|---|---|---|
| p50, ms | 1.62, 2.18, 2.11 | 3.26, 2.43, 2.43 | 2.53, 2.03, 2.11 |
| p99, ms | 2.9, 4.6, 4.2 | 7.9, 4.3, 4.3 | 6.4, 4.5, 35.3 |
| Cores | 3.0, 3.3, 3.4 | 2.6, 2.7, 2.8 | 3.6, 3.9, 4.0 |
| Worst of four crashes, ms | 32, 28, 28 | 48, 29, 33 | 94, 83, 84 |
| Upload in memory, MB/s | 360, 642, 706 | 461, 731, 722 | 201, 192, 169 |
| Upload, MB/s | 357, 481, 504 | 327, 516, 516 | 189, 175, 176 |
| Download, MB/s | 867, 1,652, 1,635 | 878, 1,307, 1,408 | 446, 474, 427 |
| Redis, thousands a second | 156, 190, 192 | 167, 199, 204 | 129, 152, 154 |

On another such machine, `bench/table --no-bare --warm-up 2 --crashes 1 --long-seconds 10 peak-ordinary` also ran in three turns. The first run of 0.7.0 was that machine's first, when [its memory is untouched](untouched-memory.md).

| | 0.7.0 | 0.6.0 |
|---|---|---|
| No fault, ms | 2,688, 59, 107 | 74, 69, 123 |
| Crash, ms | 1,285, 121, 168 | 202, 215, 240 |
| Rejoin, ms | 2,174, 170, 150 | 2,571, 1,217, 2,802 |
| Ready after, s | Not in 41, 27.5, 29.0 | Never in 41 |

The audit's `hot-2 --seed 2` then failed there once more, while the host was taking processors away. It broke only promise 4: after the power loss the pause was 16 s, and later waits reached 3.7 s.
