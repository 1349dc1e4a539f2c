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
