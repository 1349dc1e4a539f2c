# The figures of 0.8.0, run by run

Each sitting had a new virtual machine with 32 AMD EPYC CPUs and 128 GiB of memory, which ran nothing else. Such machines differ, so compare only within a sitting.
The two commits ran in turns, the older first, so its first run is also the machine's first. A cell lists its runs in order, and times are in ms.
35752bd5 has the programs of dc86395c, and newer measures.

## What the bug fixes cost

`bench/table --no-bare --warm-up 2 --seconds 3 --crashes 3 latency crash upload-memory redis`, and then the same with `--crashes 1 --long-seconds 10 peak-ordinary`. No difference is beyond the spread.

| | 0.7.0 (ac719d16) | dc86395c |
|---|---|---|
| Mean load: p50 | 2.43, 2.21, 1.95 | 2.18, 1.94, 2.03 |
| p99 | 4.29, 4.29, 3.65 | 4.03, 3.42, 3.78 |
| Cores | 3.42, 3.49, 3.31 | 3.42, 3.35, 3.31 |
| The worst of three crashes | 32, 37, 29 | 28, 28, 29 |
| Upload in memory, MB/s | 655, 731, 849 | 729, 814, 830 |
| Redis, thousands a second | 169, 161, 223 | 193, 213, 209 |
| `peak-ordinary`: a crash | 199, 131, 208 | 127, 245, 212 |
| Its rejoin | 1,655, 218, 223 | 490, 274, 265 |
| Ready after, s | Not in 41, 30.8, 29.9 | 35.0, 31.2, 31.8 |

Another sitting ran `python3 -m tests.audit all DIR hot-1 ordinary --seed 2`. Its host took 20 to 177 processor seconds from each run.

| Longest pause with a majority | 0.7.0 | 35752bd5 |
|---|---|---|
| `hot-1` | 6,716, 629, 316 | 426, 277, 274 |
| `ordinary` | 1,223, 1,702, 1,713 | 1,896, 1,564, 2,448 |

## The disk's turns, the head start and the holes together

The rows are of `bench/table --no-bare --warm-up 2`, with `--crashes 1 --long-seconds 10`, or `--seconds 3` for the flood.
[Disk turns](disk-turns.md), [the head start](head-start.md) and [the power loss](power-loss.md) have what each change gains alone, from single runs.

| | 35752bd5 | 6bed1727 |
|---|---|---|
| `peak-ordinary`: no fault | 109, 122, 67 | 59, 38, 47 |
| A crash | 162, 523, 140 | 208, 138, 121 |
| The rejoin | 847, 261, 182 | 118, 137, 124 |
| Ready after, s | Not in 41, 27.7, 31.9 | 13.7, 12.2, 13.7 |
| p50 of the whole run, most of which is the rejoin | 57, 27, 28 | 27, 26, 24 |
| `peak-throttled`: a crash | 112, 94, 110 | 87, 111, 90 |
| The rejoin | 113, 129, 113 | 81, 69, 47 |
| Ready after, s | 17.7, 17.5, 16.1 | 9.3, 9.8, 9.2 |
| p50 of the whole run | 17.4, 16.6, 18.1 | 13.0, 13.9, 13.9 |
| `flood-cards`: a small request | 1,142, 2,190, 1,086 | 109, 104, 113 |
| An upload's silence | 1,132, 2,189, 1,087 | 653, 704, 657 |
| The audit's `ordinary`, seed 2: longest pause with a majority | 1,905, 1,478, 1,909 | **1,520, 1,711, 3,281** |
| Its pause at the power loss, s, of which 6 are the outage | 20.2, 19.9, 20.2 | 10.9, 11.0, 11.6 |

The audit's `ordinary` did not gain. That commit let [a copy take too much of a tight disk](bugs/copy-took-too-much-of-a-tight-disk.md).

## Samba

`bench/table --no-bare --crashes 1 samba-faults`. The older commit's first run did not end in 420 s. This machine's cores were slow enough that the load nearly filled the server's.

| | 35752bd5 | 4ced17d7 |
|---|---|---|
| Processor seconds that the host took | 81, 21, 0 | 38, 1, 51 |
| All begin work | No result, 17,619, 9,285 | 14,282, 11,687, 7,692 |
| The next minute, with checkpoints: the worst | No result, 1,544, 118 | **6,701, 7,345, 5,401** |
| The median of each 0.2 s's worst pause | No result, 243, 17 | **219, 2,007, 2,600** |
| A crash | No result, 720, 81 | 556, 977, 849 |
| A rebuild | No result, 866, 608 | 1,713, 639, 628 |
| Ready after, s | No result, 83, 35 | 140, 39, 60 |

The lasting overload was new. [The correction of prices](start-of-work.md) left a full server idle for part of its time, and 3ae21258 narrowed it.

## With a smaller share for copies

Three runs of 5874edf4 alone, on a new machine, so no older commit stands beside them. The host took 64, 59 and 9 processor seconds. The commands are those above.

| | 5874edf4 |
|---|---|
| `peak-ordinary`: no fault | 278, 55, 46 |
| A crash | 244, 145, 149 |
| The rejoin | **3,623**, 108, 120 |
| Ready after, s | Not in 41, 19.0, 18.7 |
| `peak-tight`: no fault | 321, 344, 314 |
| A crash | 421, 519, 305 |
| The rejoin | **2,594**, 1,477, 1,205 |
| Ready after, s | 56.5, 68.9, 67.8 |
| The audit's `ordinary`: a crash; a wiped disk | 840; **2,328**, and 489; 336, and 937; 537 |
| Its verdict | Cut off, cut off, held with 1,173 |
| `samba-faults`, third run only: all begin work | 8,488 |
| The next minute: the worst; the median of each 0.2 s's worst | 1,958; 612 |
| A crash | 291 |
| A rebuild; ready after | **10,038**; 55 s |

So the smaller share costs about 5 s of a rejoin, and the first run on a new machine still misses 1.5 s.

**Samba's rebuild paused clients for 10 s,** where the older commit's worst was 0.9 on another machine. It was no lone stall, since a tenth of that step had pauses of over 6.6 s. It came while the server rested for the joiner, and is not traced.
The suspects are the new rests, and the grace for one of a crowd.

**The two audits that were cut off prove nothing either way.** Our own limit of 170 s ended them during their last fault, a freeze. They reported promises 1 and 2 as broken, and a pause of 60.1 s, which is the clients' patience.
The signal probably ended the lab under its clients, but their records were not kept.
Three more runs, of 515da728 and with no such limit, kept promises 1 and 2. **All missed promise 4,** with 3,519, 2,019 and 2,057 ms, though no crash, freeze or wipe itself paused for over 910.
The first, on a new machine, also failed promise 6 and ended after two faults: a replica's copied memory had not been compared when the audit stopped waiting for it to be ready.

## The audit of the changed rejoin and disk path

A model tester who wrote none of the code ran these once each on 5874edf4, on another machine. No run that reached its end lost or changed a byte, or ended a connection.
`hot-2` had that machine to itself, with seed 2. The others had seed 1, and ran five at a time on five to ten cores each.

| Part | Verdict | Longest pause with a majority |
|---|---|--:|
| `hot-2` | Held. Clients were served 6.6 s after the power returned | 268 |
| `rejoins`; `earlier-2` | Held | 564; 556 |
| `narrow` | Held | 1,077 |
| `cold`; `samba-1` | Held | 295; 573 |
| `hot-1` | **Missed promise 4** after a freeze | 1,592 |
| The faults of `rejoins`, on disks of 45 MB/s | **Missed promise 4, and [a copy did not end in 60 s](bugs/copy-on-a-narrow-disk-crawls.md)** | 1,600 |

The last row's run with seed 2 was interrupted amid a power loss, so it too reports unfinished clients. It should be repeated. In `earlier-2`, a wiped replica was once told wrongly that another held its seat, and then rejoined.

## What stands in the way

| Target | What stands in the way |
|---|---|
| 1.5 s in the audit's `ordinary` | Uploaders fall behind while [a copy shares a narrow disk](disk-turns.md#what-stands-in-the-way) |
| 60 ms at a crash | Input [reaches the successor](disk-turns.md#what-stands-in-the-way) only after 48 ms |
| 6 s after a power loss | [The checkpoint's age](power-loss.md), of which each second costs half a second |
| Samba | [A replay costs what the run does](rejoining-a-crowd.md), so a joiner gains only the primary's idle time |
| Separate machines | [Paths that carry less than the load](links-on-narrow-paths.md#what-stands-in-the-way) |
