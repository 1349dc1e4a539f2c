# Thousands of processes

**Problem.** smbd forks for each client, and an office has 3,125 of them. An earlier trial put a replica of that size at 28 GB and
its checkpoint at 11 GB, and saw pauses of 940 ms at 1,000 sessions. It named seven costs that grow with the number of
processes, or with its square.

Unless stated, figures are of Samba 4.17 without I/O threads, with all three replicas on eight cores of a busy machine.

## Costs that grew

| Cause | Change | Gain by itself |
|---|---|---|
| A carrier's mailbox lay beside its 1.1 MB of stacks, so each needed a page table for every other | The stacks lie apart | Page tables at 1,000 sessions, after 15 s: 1,343 MiB, and now 231 |
| New pids, exits, `wait`, `setsid`, opening a mapped file and the use meter visited every process | Counts and small sets | Not measured apart. The earlier trial saw 15-30 µs a request with I/O threads |
| Joining a split huge page of the heap visits every carrier for each small page | A thread makes them ahead. With over 40 processes only whole ones go back | The earlier trial saw 370 ms for each, at 3,125 |
| The same for both pools of buffers, whenever the load rose | With over 40 processes only empty extents are joined | Stalls of 90 ms at 1,000 sessions |
| Each process was budgeted 16 descriptors | Four. Only the largest sixteenth of those allowed may park stacks or repair huge pages | 5,000 processes under a limit of 20,000, for 1,250 |

## The pool of pages

| At 1,000 sessions | A fork and a full image each | The pool |
|---|--:|--:|
| First checkpoint, with 70 MB of files | 3,929 MB | 550-600 MB |
| The next one writes | | 245 MB |
| The cut | 354 ms | 17-37 ms |
| A rebuild | 27 s | 9 s |

The earlier trial's prototype skipped a page that was still shared with a relative, as unchanged. That is false after a fork, a
move or a patch, and under KSM, and a miss is a wrong answer. But the shared pages are the ones that the processor's cache
holds, so hashing them is cheap. **So every page is hashed every time, and the pool remembers nothing.** That also lets a
replica take a peer's image, or write a damaged one afresh, with nothing to tell the pool.

A slot follows from the page's hash, of 128 bits and under the volume's secret seed. Two guesses were wrong:

- I staged the copies in the runtime's heap, which kept them for 30 s. Tests of small machines saw 27 MiB more than the
  running server. They now lie in memory files, and go back as they are written.
- One table of 2²⁰ slots cost a server of seven processes 19 MiB, for the volume's index. Up to 150 processes get 2¹⁷.

`understudy check` saves its first run in full and its second through the pool, and compares them page by page. So does
`tests/process/pool_test.cc`, through forks, exec, moves, discards, patches and restores.

## The cut and the restore

Mappings are now encoded with each process's pages, after the cut. The rest is divided among eight threads. At 1,000 sessions on a
quiet machine that division gained little: 10.4 ms became 9.0, under a load with more open files.

A restore gives the mould the libraries' mappings, so that members inherit them, and fills eight members at once. Linux's fork was then
the largest cost in its profile: it enters each of 741 mappings in trees that hold every relative's. So rows of forks go to eight copies of
the mould. I have no clean figure for that step alone; at 1,000 sessions a restore took 3.9 s with it, and 6.3 s in an earlier run without.

## At full size

[Later work](crowds.md) replaced these figures, the rows of forks and the timed release of the core.

One run each, with the load generator's office mix, on 16 cores beside another such lab.

| 3,125 sessions | Result | Target |
|---|---|---|
| Offered 6,000 requests/s | 3,439 are served | 6,000 |
| At 3,000: from the start of work through the first checkpoints | 17.6 s | 150 ms |
| A crash | 213 ms | 150 ms |
| A rebuild under that load | 603 ms, and it took 97 s | 150 ms; 20 s |

On eight busy cores, a primary with 3,125 sessions took 4.2 GB soon after they had logged on: 2.7 of pages, 0.9 of page tables, and 0.6 for
the runtime. A backup's first checkpoint, late in the log-ons, wrote 0.95 GB, and cuts took 34 and 62 ms. A whole one at that size was
not measured; 0.43 GB at 1,000 sessions suggests 1.3. An idle rebuild there had not ended after 30 s.

The second crash, the rush of log-ons, and the runs with signing or I/O threads did not end within the 110 to 240 s that I gave them.
The core is the limit: 290 µs a request at this size, against 125 to 200 at 1,000 sessions, so even 3,000 leave little for
catching up. The first pause is probably the start's backlog, and no checkpoint's: at 1,000 sessions it was 2.6 s, and then fell steadily.
Each process then patches its call sites and takes its first faults, which I have not measured apart. At 1,000 sessions and 3,000
simpler requests a second, on a quiet machine, p50 was 1.1 ms, p99 2.3, and a crash took 98 ms.

The earlier trial's crash of 1,360 ms may have been the lab's own: ending 1,000 carriers kept the cores busy for a second, which a
dead machine would not. The lab now ends a crowd at idle priority.

Ganesha needed nothing. With 4,000 sessions its pauses were 17 ms through checkpoints, 76 and 72 at two crashes, and 33 through a
rebuild of 8.5 s. Go loads its clock calls' number with a seven-byte move, which was not patched. Now nats-server
serves 101,000 requests/s, for 22,000 before and 85,000 bare (medians of three).

Of 59 of smbtorture's smb2 suites, given 60 s each on shared cores, 292 tests passed bare and 290 protected. Two that passed bare ran out of
time, `dir.large-files` and `compound_find_close`, and `notify.valid-req` failed. Six suites were cut short on both sides.

## Switches

A request of the office mix takes about as much CPU bare (185 µs, on four cores) as on the primary. Of ours, a third is smbd's code, a
third the runtime's, and a third the kernel's: 15% to notice stores to mapped files, 5% for the futex, and 5% to change
affinity. No function of the runtime has over 4%; most of the time is cold misses.

| 800 sessions at 4,000 requests/s, switched every 2 s | µs a request: median of five, and range |
|---|---|
| Bind to the core and release, at each turn | 175 (133-228) |
| **Stay bound** | 133 (123-208) |
| And `SCHED_BATCH` | 139 (121-196) |
| Mapped pages stay open from their first store | 142 (132-229) |
| And for 32 turns, not 8 | 187 (147-259) |
| The runtime's code on huge pages, on one backup of two | Within 2% of the other in most of 25 samples |

The noise is larger than the gains, so I kept only the one that the profile supports too. The rest is in c743575. The earlier
trial gained 7% from huge pages and `SCHED_BATCH`, on Intel. A bound turn could be stuck on a busy core, so it is
free for 5 ms in every 50, and always with under 40 processes.

## Why a server keeps one core

The earlier trial designed lanes, in which processes run side by side and a protection key orders their use of shared memory. It is
exactly deterministic. But smbd touches shared pages in two of a request's twelve stretches between calls, and PostgreSQL in seven of
eleven, so a third and a half of their time stays serial. Replaying real traces gave Samba 2.2 times the speed on four cores and 2.6 on eight, and
PostgreSQL 1.5 and 1.65. The hot load would need nearly 5. It would take 3,000 to 4,000 lines, make most of the runtime
concurrent, and one lane without a CPU stops them all: its model ran 20 to 360 times slower on contended cores. More groups scale
without any of that.
