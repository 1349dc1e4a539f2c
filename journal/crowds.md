# What a crowd of processes costs

**Problem.** With [3,125 Samba sessions](many-processes.md) the server's core carried 3,439 requests/s of the 6,000 offered.

Unless stated, figures are CPU time, with the whole lab on eight cores of a busy machine (AMD EPYC, a virtual machine without hardware
counters). They move by a quarter with the neighbours' use of the cache. So a local policy was tried on one backup and
compared with the other, which runs the same log at the same moment. That resolves about 2%.

## The roofline

| µs a request, at 3,125 sessions | Bare | Protected, before |
|---|--:|--:|
| smbd's own code | 84 | 105 |
| The runtime's code | | 89 |
| The kernel | 96 | 124 |
| **All** | **180** | **318** |

So smbd alone takes half a core at 6,000 requests/s. This office mix makes about 19 calls a request. The earlier trial's load asked for no
leases and made 12, with 54 µs of smbd's own.

## Stores to mapped files

A quarter of the time went to finding out what each process had stored in Samba's tables: a signal, one or two changes of protection and two hashes
for each page. A page stayed open only if its process stored there again soon. But 1,400 active processes meet 1,500 pages at random.

| Option | |
|---|---|
| Keep each process's pages open for longer | Tried before, with no gain: each turn then hashes them all |
| Scan the page map for written pages | Needs Linux 6.7, and still takes a fault for each page and turn |
| Leave the pages writable for all, and hash them after each entry | 11 MB, thousands of times a second |
| The same, four times a second | Chosen. The hashing takes 1 to 2% |

When a file is settled must follow from the log, so the rule counts regions and processes: 64 of each. Which pages are *common* stays local
policy, since the sum of hashes does not depend on when they are looked at. A checkpoint now holds the unsettled sum.

The price is that such a file's time, and its part in the digest, may lag by 0.25 s. So a checkpoint or an export may hold stores
that no digest has yet confirmed, as a checkpoint does for all private memory. Durability never rested on the digest, and
no output leaves unconfirmed. `stat` still settles a file whose time has not moved within that interval. Linux moves it only at the first
store after a write-back.

## Each change

| At 1,000 sessions | µs a request |
|---|---|
| Before | 203 |
| Common pages | 160 |
| A parent patches the call sites at which its children trapped, so that they share those pages. The heap keeps small blocks of one size together, and large tables and all buffers on huge pages. Checks of addresses remember libraries' regions too | 125-150, and not measured apart. Faults in the runtime's own memory had been 4% at 3,125 sessions, and patching 1.3% |
| The turn keeps its core until it has to wait for it, where it was set free every 50 ms | Changes of affinity fell from 2.1% to 0.2% at the start of work, and interrupts to flush other cores' TLBs from 7.5% to under 1% |
| `SCHED_BATCH` | 137 against 139, with 1.1 time slices a request for 1.5. Kept only because the line above needs true waiting times |
| Lost: prefetch 417 lines of a process's page tables as it gets the turn (a9a167b) | 2 to 7 more |
| Lost: the runtime's code on huge pages of a memory file (4716e88) | No gain, for the second time |

I had guessed that cold page tables cost 20 to 30 µs, and that prefetching would overlap them.

## What is left of a request

At 3,125 sessions and 6,000 requests/s, it takes 108 to 132 µs. With a backlog the core has served 9,200 to 9,900 a second.

| Share | |
|--:|---|
| 48% | smbd's own code. That is less than bare, where it moves between cores |
| 15% | The switch: a futex, and the kernel's and the runtime's first touches of a cold process |
| 5% | Showing a process pages of the tables for the first time, and again whenever smbd maps one that has grown |
| 3% | Reading and hashing the common pages |
| 24% | The calls and entries themselves. No function has over 1.3% |
| 5% | Interrupts, and waking the replica |

Nearly all of it is waiting for memory, so a host whose other tenants fill the cache doubles the time.

## Restoring

| 3,125 processes, on eight busy cores | s |
|---|--:|
| Before, in a lab under load | about 33 |
| A member maps its own memory beside the others, from a plan, and the mould is modelled on a typical member, not the first: in that lab; alone | 28; 16 |
| Eight branches, each with a mould of its own | 10 |
| The common lock is taken inside a member's job, not around a call to it, and a library's headers are read once | 6.7 |

The second line gained little because I had misread the profile: 70% of the cores were idle. Linux enters each of a child's 330 written mappings in a tree
of all its relatives', under one lock, so the eight copies of one mould forked in turn, at 6 ms each. Branches have separate trees, and cost
2.6 MB each. Of what is left, 0.8 s decodes the state, 1.3 finds and reads the pages, and 4.6 forks and fills.

A backup's cut takes 20 to 110 ms, its captures 1.5 ms for each process, and the whole checkpoint 3 to 10 s. Its server falls 2 to 3 s behind on those cores.
Captures may now stage 1 GiB, not 256 MiB, keep off the turn's core, and spin for the pool's locks. I saw no gain from these that the noise would not explain.
A primary that has to cut by itself still pauses clients for 4 to 6 s there.

## A rush of log-ons

A log-on took 20 to 28 ms of the core: 43% for Linux's fork, 14% for the child's first faults and 18% for smbd. The listener forked once in each round of 2 ms,
and so took nine tenths of the time. Now the parent of 256 rests in `fork`, by the logged clock, while its carrier forks on another core. The copy is
thrown away if anything touches the parent meanwhile, so it is no part of the state. The rest grows with the clients that wait for a turn.

| 1,000 log-ons in 10 s, beside 2,125 sessions at 4,080 requests/s | The others were served, /s | They waited | All had logged on after |
|---|---|---|---|
| Before, on eight busy cores, twice | 500-900 | 27 and 31 s | 42 and 45 s |
| Now, there | 2,900-4,700 | 6.6 s | over 105 s |
| Now, on 32 cores, with a crash | 3,300-4,700 for the first 34 s | 0.1 to 1.6 s in that time, 269 ms at the crash, and later 7.8 s | 57 s |

Those runs had 0.5 ms of rest for each waiting client. It is now 2 ms: with 300 log-ons beside 500 sessions, the others waited 1.2 and 1.4 s, for 4.9.
Newcomers pay for it. The 7.8 s most likely came at the row's end, when the newcomers all leave. The row now times its three parts apart. On 32 calm cores the others waited
172 ms through the log-ons and the crash, 1,306 as the newcomers all began work, and 4,738 as they all left, which [is fixed](bugs/crowd-that-left-held-those-who-stayed.md). The log-ons took 38.6 s.

## At full size

These are the first runs. [Later ones](#through-all-the-faults) follow.

Single runs, with the lab alone on a virtual machine of 32 cores.

| 3,125 sessions at 6,000 requests/s | Before | Now | Target |
|---|---|---|---|
| Served | 3,439 | All | 6,000 |
| p50, against 0.21 ms bare | Seconds | 3.5 ms; 2.1 to 4 over calm stretches of 2 s | 2.2 |
| Worst pause through checkpoints | | 136 ms | 150 |
| At a crash | 213 ms at half the load | 554 ms | 150 |
| During a rebuild | 603 ms at half the load | 557 ms | 150 |
| The rebuild | 97 s at half the load | Not ready after 100 s | 20 |
| A replica's memory, with page tables | 4.5 GB | 4.1 GB | 4.5 |
| Its checkpoint | | 1.44 GB, of which about 0.27 are files | 1.2 |
| As all begin work at once | 37 s, on eight cores | 20 s; 9 to 14 in the better runs on eight cores | |

The misses have one root: the core is 70 to 85% busy, so each lost moment takes two to six to make up. The election took 19 ms, and the rest of
that pause came while the same host tore down the dead machine's 3,125 processes. A rebuilt replica starts about 15 s behind, after a checkpoint, a copy of 2.8 s and the restore. It loses
5 more to its processes' first faults, half in libraries and half in the tables. In this run it then asked for a newer checkpoint, and began again. Elsewhere a warm one gained 0.45 s a second.

The start of work is mostly smbd's own. Counts of calls show about five turns for each request, as the sessions break each other's leases, and map the
growing tables again. Bare, that spreads over many cores. With 2,125 sessions the pause was 2.3 s.

At 1,000 sessions and 1,920 requests/s on busy cores, all were served with I/O threads (p50 15 ms) and signed (10 ms).
PostgreSQL with 500 connections served 6,601 requests/s, for 5,573 before (one run each).

## Through all the faults

`bench/table samba-faults` had never finished. These are its two runs, each alone on 32 cores. All sessions came through both intact. The host withheld 1 s of processor time in the
first benchmark and 146 s in the second, which also had [sweeps](sweeps.md) and the last three changes below. So the two do not show what those changes gain.

| ms, unless stated | Calm host | Noisy host | Target |
|---|--:|--:|--:|
| Through checkpoints | 166 | 1,485 | 150 |
| A crash; its election | 98; 23 | 2,048; 20 | 150 |
| A rebuild | 545 | 5,847 | 150 |
| A second crash | 607 | 1,119 | 150 |
| The rebuild took, s | 53 | 47 | 20 |
| A replica's memory, GB | 4.10 | 4.14 | 4.5 |
| Its checkpoint, less 0.13 GB of files | 1.26 | 1.29 | 1.2 |
| As all begin work at once, s | 9.5 | 20.7 | |

A crash's figure covers the 10 to 18 s in which the lab ends the dead machine's processes. On the noisy host the long waits came some seconds after each takeover.
My earlier 0.27 GB of files was too high, so the checkpoint misses its target. Each session has about 250 pages of its own heap, stack and data, of which some 90 are like no other's. Only compression would store less.

| Change | What it gained by itself |
|---|---|
| The lab ends a crashed crowd on two cores | The crash: 554 ms before and 98 after, in single runs on different hosts |
| [No second copy](bugs/rebuilt-crowd-is-copied-twice.md) | The rebuild ends |
| Regions load in one pass, and a restore has up to 24 branches | 7.7 s before, and 6.0 and 8.6 after, on eight busy cores: within the noise. About 5 s on 32 cores |
| A restored crowd that is behind takes its first faults on all cores, for the pages that its first 256 turns wanted | Not measured apart. Those faults had cost 5 s |
| A copy that is far behind has up to 12 s, not 3, to gain before the primary rests for it | No rest in the test's model. The calm run's waits of 200 to 545 ms lasted while the copy caught up, which I take for that rest |
| [The closer backup stands first](bugs/further-laggard-wins-the-election.md) | The second takeover was one election of 20 ms, where it had been two |
| [A copy waits for its source's link](bugs/first-copy-is-cancelled-at-once.md) | No false error |
| Lost: a crowd's request may run for 16 shares (e4a0aaac) | See below |

Showing the tables' pages during the restore itself would read blocks that the server may never want, and a bad one would then end the restore. Recording the wanted pages in the checkpoint would
make it differ between replicas.

Sweeps can fall on the server's core. One helper starts their errands in turn, and on a slow host these pile up. In one sweep of 1,200 processes, with an errand every 2 ms, a replica ran 271 of them in turns, for 960 ms.
Another, which started each at once, ran 35, for 143 ms. Sweeps now begin at half that pace.

### Where a rebuild goes

| In the calm run | s |
|---|--:|
| The other backup writes a fresh checkpoint | 4.4 |
| The copy | 2.3 |
| The restore. One thread decodes the state for 1.0, finds the pages for 0.5 and reads them for 0.5. Most of the rest is Linux's fork | 5 |
| Running 53 s of log, at 1.3 times the primary's pace | 41 |

The last line follows from the others. A server that is three quarters busy needs three seconds to make up one, so 20 s would leave under 5 for the first three lines.

### Where the start of work goes

I guessed that smbd was cut off while it held a lock, and that the queue for it multiplied the messages. With 2,125 sessions, longer shares cut those of the first 10 s from 18,300 to 15,000,
and the worst pause was 11.5 s, for 10.9. I also suspected uploads that are cut into tiny parts at a log-on's price. A trace shows that they are, but such a part takes under 10 µs, and every kind of busy client waited.

Each active session sends about 15 messages to others, maps a grown table again five or six times, and takes its first faults in all that. It comes to 5 to 8 ms, for each of 1,400 sessions, on one core.

| Share of the core | |
|--:|---|
| 32% | smbd's own code |
| 29% | The runtime's. No function has over 2% |
| 14% | The kernel, unmapping and mapping the tables, and showing their pages |
| 9% | The kernel's part of the switches |
| 16% | Other faults, signals and patches |

Another core could show the pages. But they might be evicted meanwhile, and a store would then go unseen, so that was not built.

### Other loads

Side by side on 16 cores each of the noisy host, 3,125 signed sessions and as many with Debian's I/O threads were each served all 6,000 requests/s. But p50 was 107 and 87 ms, and the worst pauses 2.1 and 2.6 s.

Ganesha's 4,000 sessions paused for 25, 31, 57 and 52 ms through the same faults on the calm host. One earlier run, on a host that withheld 151 s, had 1,580. That build had the first fix for
[busy readers](bugs/busy-reader-hides-what-input-costs.md), but run again it does not repeat the figure: 78 and 194 ms on eight busy cores and 435 on three, where the present one had 31, 233 and 180. The present one also paused for 13.7 s, on four cores that other work filled.
Ganesha needs two thirds of a core for this load, so the likely cause is a host that gave it less.

PostgreSQL served 4,980 to 7,899 requests/s, with a median of 5,390, and 4,054 to 6,505 at 9f53f1e, with a median of 6,451. Those are five pairs on eight busy cores, where bare moved threefold, so they settle nothing.
nats-server served 39,663 for 104,348 bare, with the whole lab on four cores (medians of three). That is 0.38 of bare, where [an earlier build](many-processes.md) had 1.19 on 32 cores. The gap has not been profiled.
