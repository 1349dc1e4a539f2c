# Figures of earlier releases

These runs were once in the manual, and are kept as it gave them. "Today" and "now" mean their own day.
Most are from commit aea128c, just before 0.2.0, and [the last section](#the-manual-of-050-and-060) has later ones. [Performance](../docs/performance.md) has the latest.

## Machines

These two virtual machines each have 32 AMD EPYC CPUs and one virtual disk with ext4. All three
replicas, the gateway and the clients share it, so there is no network delay unless a row adds it.

| Name | Conditions |
|---|---|
| Quiet | Nothing else running. Linux 6.18. |
| Shared | 16 CPUs and the disk. Other labs ran on the other 16 CPUs, so its tails are noisy. Linux 7.3. |

Every figure that names one of them comes from commit aea128c, just before release 0.2.0, and has not
been taken again for 0.3.0.

## Crashes and bad backups

These are from the quiet machine, with `bench/table` and the arguments shown. A range covers three
runs (`--repeat 3`), and any other figure is one run. Steady rows last 20 s by default, which is too
short to include the primary's checkpoint; `unprovoked` and the [soak](#soak) include it.
The journal has [short runs of most of them](data-path-steps.md#the-other-rows) on the present code.

| Measure | Arguments | Result | Target | Met |
|---|---|---|---|---|
| Worst pause over 30 silent crashes, mean load | `crash` | 80 ms; median 76. While the machine rejoins, 103. | 150 ms | Yes |
| The same, clients 30 ms away | `crash-far` | 264 ms; median 129. While the machine rejoins, 452. | 300 ms | Yes |
| The same over 17 crashes, hot load | [See below](#the-hot-load) | 733 ms; median 145. While the machine rejoins, **1,522**. | 250 ms | No |
| Worst pause over 30 planned hand-overs | `hand-over` | 17 ms; median 11 | 20 ms | Yes |
| Unprovoked failovers in three runs of 10 minutes, hot load | [See below](#the-hot-load) | 0, but one run paused for **2,375 ms** | 0 | Yes |
| p99, hot load | `latency-hot` | 37-118 ms, p50 10-12; bare 1.7-1.9, p50 0.4. [Higher](#the-hot-load) in long runs. | Bare + 5 ms | No |
| p99 with one backup frozen, 250 ms late, or on a 50 ms disk | `bad-backup --seconds 10` | 5.1, 7.1 and 7.1 ms, against 6.0 with none. Throughput 100%. | Within 10% | Only frozen |
| Both backups 100 ms late | `late-backups --seconds 10` | 100% of requests, 99% of uploads, no reset | 90% | Yes |

| Also | Arguments | Result |
|---|---|---|
| Redis with two replicas of its own, `WAIT 1` and `appendfsync always` | `redis-wait --seconds 5` | 32,000/s, p99 101 ms; protected Redis's p99 was 15-21 |
| One lone Redis connection | `lone --seconds 5` | p50 1.4 ms; three bare round trips and one durable write take 0.55 |

The hot load took 7.6 cores on the three replicas and the gateway together, against bare diod's 3.5.

## The hot load

This load takes most of the server's one thread. On one machine, its three replicas also write about
1.1 GB/s, which is nearly all that the one disk can take. A returning replica needs some of both, so
requests [wait in the log](../src/replica/README.md#overload) until it has caught up.

**A group that is this close to its limits may pause its clients for longer than the 1.5 s of promise
4, even with no fault.** Each row here is one run of `bench/table crash-hot`:

| Arguments | Pause at each crash, ms | While the machine rejoined, ms | The rejoin took, s |
|---|---|---|---|
| `--crashes 4 --seed 1` | 145, 137, 180, 147 | 158, 231, 323, 471 | 8, 12, 11, 13 |
| `--crashes 4 --seed 2` | 200, 109, 138, 119 | 178, 212, 660, 944 | 9, 12, 19, 39 |
| `--crashes 4 --seed 3` | 161, 256, 122, 150 | 191, 354, 489, 1,227 | 8, 16, 24, 37 |
| `--crashes 10 --seed 4` | 137, 144, 133, 151, 733 | 195, 284, 228, 816, **1,522** | 11, 17, 10, 154, 202 |
| `--crashes 10`, with `TMPDIR=/dev/shm` | 95 to 280; median 130 | 28 to 399 | 6 to 12 |

The run with seed 4 was stopped after 415 s, before its final check. In the others every connection
came through whole. On disk, rejoins tend to get slower when they follow each other, and the slowest
came while the disk wrote only 560 to 970 MB/s. In such stretches,
[slightly earlier builds](bottlenecks.md#slow-rejoins-that-followed-the-disk) paused for up
to 2.8 s, and one run for 5.2 s. Nothing since has addressed that.

`bench/table unprovoked --soak-minutes 10 --seed N` injects no fault. Every connection came through
whole, but the third run failed for its pause. It was not profiled.

| Seed | Failovers | p50, p99, ms | Worst pause, ms | The disk wrote, MB/s for each 30 s |
|---|---|---|---|---|
| 1 | 0 | 13, 147 | 992 | 1,120-1,160 |
| 2 | 0 | 11, 91 | 453 | 1,100-1,180 |
| 3 | 0 | 12, 340 | **2,375** | 1,130-1,170, but 840-960 for 150 s |

## Why the misses miss

| Row | Where the time goes | What would help |
|---|---|---|
| Mean load | Ten threads wake in turn, at about 50 µs each on a virtual machine, around one durable write. No thread is saturated. The journal has [the account](one-wait.md#what-is-left). | Machines that wake threads faster, and a disk for each replica. |
| Hot load's p99 | The server's, the primary's and the gateway's threads are nearly full, and requests queue at each. Once the server falls behind, small requests wait as long as large ones. Its checkpoint slows it for about a second in each minute. | Splitting the share over two groups. |
| Hot load's crashes | The new primary runs all the log that it lags by before it answers. Then the only backup cuts a checkpoint for the returning machine, and the primary's server rests so that it can catch up. | Splitting the share, and a machine for each replica. |
| One bad backup | Every commit then waits for the one sound backup, instead of the quicker of two. This is inferred, and the difference is about as large as that between runs. | |
| Redis | The server's one thread is full, at 2.8 µs a request where twice bare needs 2.3. The primary's and the gateway's threads are close behind. | More groups. |

The journal has [the profiles](bottlenecks.md), and
[the same rows for earlier builds](baseline.md). [Recovery](#recovery),
[other servers](#other-servers), [many groups](#many-groups), [the gateway](../src/gateway/README.md#figures),
[the runtime](../src/runtime/README.md#cost), [files](../src/runtime/README.md#calls-on-files) and [TCP](../src/tcp/README.md#cost) have their own figures.

## Recovery

Three times each, under the mean load, on the [shared machine](#machines).
[Under the hot load](#the-hot-load) a return takes much longer.

| Measure | Result | `bench/recovery ...` |
|---|---|---|
| Ready after 30 s away, diod | 1.6-2.0 s, 171-184 MB fetched | `absence` |
| The same with Redis | 1.0-1.2 s, 85-88 MB fetched | `absence --server redis` |
| Ready from an empty disk: 230 MB | 1.4-1.6 s | `rebuild --stored 0` |
| The same: 2,236 MB | 4.2-5.3 s | `rebuild --stored 2000` |
| Clients' worst pause in all of those | 172 ms | |

`bench/recovery pause` runs a Redis with a 1 GB heap for 40 s, with a checkpoint and without. On the
same machine, all three runs missed the target of 25 ms for clients' worst pause.

| The cut | Worst pause, with a checkpoint | Without |
|---|---|---|
| 1.6, 3.3, 2.6 ms | 29, 120, 58 ms | 19, 71, 13 ms |

The cut is a small part of that. The server is also [slower after it](../src/runtime/README.md#how-it-works), and
the checkpoint is written to the log's disk. These runs were not profiled.

A checkpoint's cost follows what changed. These are medians of three runs of
`build/volume-bench checkpoint --files N` on the [quiet machine](#machines), for files
of 4 KiB chosen at random:

| Files changed | 10,000 stored: cut, written | 1,000,000 stored |
|---|---|---|
| 0 | 0.00 ms, 0 | 0.01 ms, 0 |
| 100 | 0.1 ms, 0.9 MiB | 0.4 ms, 1.5 MiB |
| 1,000 | 0.2 ms, 5.3 MiB | 3.3 ms, 12 MiB |
| 10,000 | 0.3 ms, 40 MiB | 14 ms, 87 MiB |

### Soak

`bench/soak --minutes 40` ran for diod and for Redis (`--server redis`) at once, on the
[shared machine](#machines). They took 45 and 44 GB of input, and 4.5 GiB each way on one
connection. Both passed: no reset, wrong byte or failover, flat memory and disk use, and worst pauses
of 199 and 192 ms.

![Memory, disk and pauses over 40 minutes](soak.png)

## Other servers

`bench/servers --seconds 3` sends one request at a time on each of 500 connections, from one client
thread, to a bare server and then to a protected one in the lab. These are medians of three runs on
the [shared machine](#machines), so compare within a row. The one client thread
probably limits the faster rows, so they do not show that protection makes those servers faster. Every
protected request is on two disks before it is answered; of the bare servers, only beanstalkd waits for
a disk.

| Server | Request | Bare, /s | Protected, /s | Bare p99, ms | Protected p99, ms |
|---|---|--:|--:|--:|--:|
| Redis | SET, 100 B | 86,800 | 116,100 | 11 | 5.9 |
| memcached | set, 100 B, 4 threads | 72,300 | 120,400 | 9.9 | 5.9 |
| nginx | GET, 1 KB, 4 workers | 72,400 | 96,500 | 9.6 | 7.3 |
| mosquitto | publish, QoS 1 | 82,000 | 124,400 | 8.1 | 5.6 |
| beanstalkd | put, 100 B, synced log | 5,200 | 56,600 | 108 | 26 |
| nats-server | publish, 100 B | 105,100 | 31,000 | 5.8 | 24 |
| PostgreSQL | SELECT by key | 42,800 | 9,400 | 14 | 91 |
| Python asyncio | hash in a thread pool | 8,300 | 19,400 | 80 | 51 |

PostgreSQL uses many cores when bare. Here it has one, and each request costs a switch between host
processes. nats-server, a Go program, reads the clock many times a request, and most of its time goes
to system calls that are trapped rather than patched.

### Samba

`smbd` runs a process for each client, and here each client holds two open files and a lock. These
are single runs of `bench/samba [--bare] [--clients N]` on the same machine. The times include its
Python client's.

| | Bare, 200 clients | 200 clients | 1,000 clients |
|---|---|---|---|
| Memory per client, on each replica | 0.9 MB | 1.2 MB | 1.3 MB |
| 4 KiB write and read, p50 / p99 | 2.8 / 4.1 ms | 5.8 / 9.1 ms | 7.1 / 19 ms |
| One `smbclient`, up / down | 299 / 696 MB/s | 262 / 543 MB/s | 298 / 685 MB/s |
| Pause at a checkpoint | | 117 ms | 176 ms |
| Pause at a crash | | 68 ms | 89 ms |
| Rebuild from an empty disk | | 6.6 s | 19 s |

Checkpoints are what stands between `smbd` and 3,125 clients, which has not been run. The pause grows
with the processes. Each process's memory is also stored by itself, about 3 MB, which would make some
10 GB to write and to copy in a rebuild. So give a group a few hundred SMB clients.

## Many groups

The size that we aim at is 128 groups with 400,000 connections and 2 GB/s inbound. Today's code has run
one cell of those eight. An earlier commit [ran all eight](fleet.md#the-run-of-128-groups)
on 416 machines and lost nothing, but three groups paused for more than 1.5 s, and the same machines
did not work as one cell.

### One cell

This is one run of commit aea128c with diod, on 52 AMD EPYC virtual machines, nearly all with Linux 7.3.
Each of the 48 replicas has its own machine, of 4 cores, or 8 in the two hottest groups. Four client
machines have 8 cores and a gateway each. The network runs through tunnels that use the machines' own
cores, about as much as the replica does, so it is slower than a real one. Speeds vary between runs and
between machines, by up to a factor of two.

```sh
bench/fleet load --seconds 0 --seed 7 --out logs    # on each client machine; SIGTERM ends it
bench/fleet summary LOGS... --during FROM TO        # one period for each row of failures
```

[bench/README.md](../bench/README.md#the-fleet) has the set-up. Rates and cores are for the 306 s
before the first fault.

| | 16 groups |
|---|---|
| Connections, all verified at the end | 50,000 |
| Resets, refusals, wrong bytes | 0 |
| Requests/s | 96,800 |
| MB/s in, out | 266, 421 |
| The hottest group's load, against the mean | 1.73 |
| Latency p50, p99, faults included | 7, 23 ms |
| Worst pause before any fault: the median group's, and the worst | 118, 626 ms |
| Worst pause of the whole run | 1,272 ms |
| Unprovoked hand-overs in its 503 s | 2 |
| Cores used by a replica: median, most | 0.8, 1.4 |
| By its whole machine | 1.7, 3.4 |
| By a gateway | 1.1, 1.2 |
| One gateway core carries: requests/s, MB/s in, out | 23,000, 63, 100 |

The load is offered at a fixed rate, so these rates show that the cell kept up, not how much more it
could carry.

#### Failures

A crashed machine is cut off first, so that nothing gives it away, and then loses power. Every failure
lasts 15 s, and the next comes 45 to 55 s later. Each figure is the longest that a client waited, in
ms, with the median over the groups in brackets.

| Failure | Groups hit | The others |
|---|---|---|
| One primary crashes, of the second hottest group | 233 | 222 (47) |
| It returns | 131 | 119 (60) |
| Four primaries crash at once, the hottest among them | 159 | 121 (56) |
| They return | 102 | 798 (74) |
| One machine of each group is cut off: the nine groups that lose their primary, and the others | 179 | 150 (88) |
| That third rejoins together | 1,272 (79) | |

The 14 takeovers took 68 to 96 ms. Every group was protected again within 12 s of its machine's return.

The three longest pauses came from the paths between gateways and primaries, not from these failures.
The 626 and 798 ms are the two primaries that lost their path to a gateway, and handed over. The
1,272 ms came 33 s after the rejoin, to one client machine, whose link to that primary had timed out
with 181 segments in flight.

### On one machine

`bench/fleet rehearse` takes a smaller load through the same failures in a [lab](../src/lab/README.md), with two
gateways. Each row is one run with `TMPDIR=/dev/shm`: the 128 groups on the
[quiet machine](#machines), and the rest on the shared one.

| Options | Connections | Requests/s | MB/s in | Resets, wrong bytes | Worst pause: at the failures, at the end | Cores: replicas, gateways |
|---|---|---|---|---|---|---|
| `--groups 1 --connections 3000` | 3,000 | 5,800 | 16 | 0 | 84, under 60 ms | 3.2, 0.5 |
| `--groups 1 --connections 30000 --intensity 0.1` | 30,000 | 5,600 | 16 | 0 | 86, **7,023 ms** | 3.7, 0.5 |
| `--groups 8 --intensity 0.25` | 25,000 | 12,000 | 33 | 0 | 89, under 60 ms | 11.3, 1.4 |
| `--groups 128 --connections 12800 --intensity 0.1 --set 'log_size="64MiB"'` | 12,800 | 2,400 | 7 | 0 | 252, 691 ms | 18.5, 1.2 |

No group failed over unprovoked in the 10 s before the first crash. At the end all clients verify their
state and leave. The run of 30,000 failed there, probably for the second reason below.

[TCP's own cost](../src/tcp/README.md#cost) for each connection is small. Two costs of a server with a thread for each
client do grow with their number:

- A checkpoint [stops it for longer](../src/runtime/README.md#how-it-works).
- diod searches a list for each client that leaves, so when thousands leave at once the rest may wait
  for seconds, bare or protected.

One client machine cannot open 30,000 connections with Linux's default range of ports.

### At ten times the aim

These follow from the design and the figures above; none has been tried. With 1,280 groups and 320
gateways in one file, in the order in which we expect them to hurt:

1. **Every gateway talks to every replica.** Each gateway would hold 7,680 links, against 96 in the cell
   above. Each replica would answer 2,100 requests for a lease every second.
2. **Some gateway is always failing.** A failover just after a gateway's death waits 0.65 s for its
   lease. A replica that restarts while a peer is down needs every gateway as a witness.
3. **Re-delivery buffers shrink.** A gateway shares 2 GiB equally among groups, down to 4 MiB each.
   That is a quarter of a second of a mean group's input, and 27 ms of a hot one's. Beyond it,
   clients fall back on their own retransmission timers.

Cells are the remedy for all three.

## Disk operations

On [separate machines](#one-cell), the mean load makes 1,600 to 2,900 disk operations a second on each
replica, and a cap of 3,000 did not change its p99. That p99 was 86 to 172 ms either way, from stalls
between the gateway and the primary ([three runs each](data-path-steps.md#disks-that-allow-3000-operations-a-second)).

## The manual of 0.5.0 and 0.6.0

Unmarked figures are from three runs of commit 0da9c646 on an otherwise idle machine, in turns with 0.4.0. The bare servers ran once.
Pauses are the worst of all runs, and other figures are medians. Rates and latencies are from runs of 4 to 8 s, which fit in the disk's cache:
a long upload on that disk has fallen to 150 MB/s. † marks three runs of another sitting, and ‡ one to three runs, often on busy cores. Under 0.5.0, both are of earlier builds.
Times are in ms, and **misses are bold**. [The journal](final-figures.md) has each run, command and source.

| Measure | Row | Bare | First version (b27fc74) | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|---|---|---|
| Mean load, 18 crashes; their rejoins | `crash` | All lost | 274‡ | 97† | 34; 38 | 40 |
| Hot load, 12 crashes; their rejoins | `crash-hot-memory` | | | 173† | **77; 242** | 75 |
| 6 crashes that take a standby gateway along | `crash-standby` | | | | 29 | 150 |
| 12 that take the active gateway along | `crash-active` | | | | **506**, but 248 in two runs | 250 |
| Twice the hot load: crash; rejoin | `crash-twice-hot-memory` | | | | 64; 24‡ | 250 |
| Redis with 1 GB: crash; rejoin | `crash-large-redis-memory` | | | | 30; **165**‡ | 150 |
| Rolling upgrade: 9 replicas; 6 gateways | `roll-memory` | | | | **213; 311** | 50; 300 |
| Hot load for under a minute: p99; pause | `hot-memory` | | | 7.5; 57† | 6.7; 33† | 10; 75 |
| The same for five minutes | `hot-memory` | | | | **11.8; 143**‡ | 10; 75 |
| The server's thread, µs a request | `hot-memory --threads` | | | | **18.5**‡ | 15 |
| Beside a greedy client: p99; pause | `greedy` | 132; 209‡ | | 1,036; 10,448† | 7.3; **485** | 15; 150 |
| Beside a crowd: p50; pause | `crowd` | 2; 71‡ | | 186; 730† | 8.6; **554** | 20; 300 |
| Upload, MB/s | `upload` | 5,645 | | 683 | **600** | 719† (0.3.0) |
| The same in memory | `upload-memory` | 6,373 | | 993 | **834** | 970† (0.3.0) |
| Download, MB/s | `download` | 7,690 | | 1,722 | **1,573** | 1,619† (0.3.0) |
| Redis, 3,000 connections, thousands of requests/s | `redis` | 218 with 8 I/O threads | 175† | 284 | **247** | 301† (0.3.0) |
| Cold share: random reads/s | `cold-reads` | 8,850-12,840‡ | | | **5,100**-11,350‡ | 0.8× bare |
| Its crash | `cold-crash` | | | | 90‡ | 100 |
| Its rebuild, MB/s | `cold-rebuild` | | | | 382-524‡ | 200 |
| A rewritten file: MB/s; others' pause | `cold-rewritten` | 1,973‡ | | | **430-471; 132**† | 600; 100 |
| Walking 50,000 cold files, s | `cold-walk` | 2.1‡ | | | **8.0**‡ | Bare's |
| Samba, 3,125 sessions: p50 over bare | `samba` | | | | **3.3**‡ | 2 |
| Its checkpoints; a crash | `samba-faults` | With CTDB, all lost | | | **166**; 98, but **1,485**; **2,048** on a noisy host‡ | 150 |
| Its rebuild, s | `samba-faults` | | | | **47-53**‡ | 20 |
| Ganesha, 4,000 sessions, through all faults | `ganesha-faults` | | | | 27-57‡ | 100 |
| Pause with no snapshot; while 100 are taken; dropped | `snapshots` | | | | 18; 10; 19‡ | 20 more |
| An idle group, % of a core | `idle` | | | | 0.7-0.95‡ | 1 |

Signed Samba with 3,125 sessions **misses its targets**. These are single runs of 4989297d, with three labs side by side on 8 to 18 cores each, so a group alone does better.
[The journal](one-core.md) has the profiles.

| Measure | Row | Result | Target |
|---|---|---|---|
| Logons a second | `samba-flat-out` | **71** | 100 |
| All begin work at once, s | `samba-faults` | **21** | 1.4 |
| Two crashes; a rebuild; checkpoints, ms | `samba-faults` | **518, 788; 1,995; 4,187** | 150 |
| The rebuild, s | `samba-faults` | **67** | 15 |
| Others' pause as 1,000 log on; begin work; leave, ms | `samba-logons` | **929; 2,059**; 226 | 300 |
| Encrypted uploads, MB/s; small saves beside them, p99 in ms | `samba-uploads-memory` | **493; 49** (bare 911; 11) | 500; 30 |

After a crash, Samba with CTDB (`bench/ctdb`, 300 sessions) is away for 27.8 s, or 3.1 s when tuned.

An idle connection takes 2.4 KiB on each replica and nothing on the gateway (`memory`‡).
A primary sends each uploaded byte to both backups, so 800 MB/s needs a 25 Gbit/s network card.

Through [half an hour of the hot load](peak-rejoins.md#half-an-hour) on 12 cores of a busy machine (`bench/soak --preset hot --in-memory --minutes 30`), memory and disk use stayed flat and the
primary never changed. The worst pause there was 839 ms.

### A request's time

These are medians of three runs of commit 4e821399, in ms. Bare diod takes 0.14; 0.41 on half a core. The third row is from another such machine, which gave 1.5; 2.8 for the first.

| Measure | Row | p50; p99 | Cores | Target |
|---|---|---|--:|---|
| Mean load | `latency` | **1.7; 3.2** | 3.9 | 1.1; 2.5, on 3 cores |
| With [`poll`](../docs/configuration.md#groups) | `latency-poll` | **1.2; 2.5** | 7.4 | 0.8; 1.5 |
| With both backups 2 ms away | `latency-zones` | 3.7; 6.3 | 3.7 | One round trip more |
| Hot load | `latency-hot` | 4.7; 8.3 | 7.7 | |

`bench/peers` times one client, in turns with two other stores on three machines each. Every request is a commit here, so reads take as long as writes.

| p50, ms | Understudy | With `poll` | The other store |
|---|--:|--:|---|
| A durable put of 1 KiB to Redis | 1.1 | 0.62 | etcd: 1.1 |
| A get | 1.1 | 0.62 | etcd: 0.68 |
| A save of 16 KiB through diod | 9.6 | 5.2 | GlusterFS: 11.2 |
| Opening and reading it | 4.5 | 2.6 | GlusterFS: 1.5 |
