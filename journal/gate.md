# Why the tests refused sound work, and how they became quick

## Problem

Three of five repeat runs of a passing commit failed, each in one test, and a run took 35 to 45
minutes. Finished fixes stayed off the main branch for days. [tests/README.md](../tests/README.md)
describes what we have now.

Slowness and refusals have different causes. With 770 tests, passing 19 runs in 20 allows each test
one failure in 15,000. No arrangement of workers gives that: each rare failure has to be found.

## Why it failed

| Test | Cause |
|-|-|
| A small log keeps to its allowance | The product: [lengthened segments](bugs/lengthened-segments-outgrow-the-allowance.md). 2 of 52 runs in an earlier trial |
| Deleted files give their space back | Probably the product: [a late write](bugs/late-write-held-deleted-space.md) |
| Three full disks | Two races in the test's set-up. 4 of 28 runs before, 0 of 40 after |
| A large `fallocate` | The machine. A replica sizes its volume by the free space, and the shared disk's gave 960 MiB |
| The audit, on a lost majority | It judged a window of a few milliseconds that was meant to be empty |
| Two expected failures | They could pass by luck |
| Pauses and hand-overs in three tests of the data path and gateways | They ran at a load of over 30 on 16 cores. Now they have cores of their own |
| Node's sessions, with a hand-over that nobody asked for | Unexplained. It did not recur in 60 runs, and its logs were gone. Logs are now kept |

At least one was a real bug, which a retry would have hidden. So nothing is retried.
[The hunt for others](unsteady-tests.md) has its own entry.

## Choices

Figures are from one 32-core machine. Except in the timed stage it was also building and testing
other things, at a load of 30 to 70, so they run high. Each is one run unless several are given.

| Change | Before | After |
|-|-|-|
| 475 untimed tests, of 4,060 s in all, on 24 workers instead of 5 | 810 s, computed | 236 s |
| 294 timed tests, of 2,135 s in all, on 8 workers instead of 5 | 430 s, computed | 287 s |
| `cluster` beside the other stages | 1,081 s, their sum | 643 s, with no clang-tidy result or old release cached |
| clang-tidy's passes remembered | 365 s on 32 cores, for 586 files | 4 s on four cores to scan every file's headers, then only what changed |
| `log` under ThreadSanitizer, in 12 shards | 176 s, their sum | 27 s |
| `volume` likewise, in 8 | 185 s | 44 s |
| fmt compiled once | An earlier trial's | 26% less compiling |
| One ccache for all checkouts: a fresh clone's build | About 32 core-minutes | 2.2, with 4 of 602 files missed |
| Long tests first: untimed, timed | 203 s, 281 s | 178 s, 271 s, all computed from the durations |
| A disk in memory: 26 tests on three workers, alternately | 56, 59, 58 s | 46, 57, 55 s |

**Disks in memory gain little time.** They are there for the fixed free space, and because a disk
wait of 300 ms moves the primary. tmpfs alone would be simpler, but the product's direct writes and
preallocation should meet the file system that users have. The image is sparse, and mounted with
`discard`, so 64 GiB costs only what the files take: the whole machine used at most 21 GiB during half
of the untimed tests. We mount over `/tmp` and `/var/tmp`, and not at a new `TMPDIR`. Servers see a
`/tmp` of their own, some tests name those folders, and others skip themselves elsewhere. The cost is
that the tests no longer meet slow syncs by chance. `REAL_DISK=1` brings those back.

**Four cores for a timed worker.** An earlier trial found that a test averages 0.6 cores, and three
each would save a fifth of the stage. We did not try it: a failover under load needs its cores all at
once, a refusal costs far more than a minute, and with three a gateway would run only one thread.

**Real-time ctest programs are timed too.** The system call suite gives other threads 20 ms to block,
the links drop silent peers, and the TCP peers and the process rig run against the clock. They used to
have the machine nearly to themselves. A second scheduler for them would have left cores idle, so one
pytest file hands them to the timed workers.

**Two lanes, not one for each stage.** Every compiling stage starts one compiler for each core. Five
at once would not fit a small machine's memory, and the two lanes take about equally long.

**Our own cache for clang-tidy.** ccache does not cache it, and Debian has no tool that does.
Checking only the files that differ from a base commit misses changed headers, and needs a base that
is known to pass. `clang-scan-deps` lists each file's headers, so the script is 75 lines. Only passes
are remembered. The few files that the ordinary build does not compile are checked every time.

**`repeat` starts a process for each round.** pytest-repeat renames tests, so one parameter cannot be
selected, and by default it shares a module's fixtures: the audit would judge one recording 50 times.

**A list of long tests, and not the last run's durations.** Then the order is the same on every
machine, and the list gains only a tenth anyway.

## Result

Two runs of the whole, on different commits, passed. Each took about 16 minutes, while other work
shared the machine and clang-tidy had 586 and 291 files to check. The timed stage took 287 s in both.
A third, with less beside it and few files to check, passed in about 12 minutes.
With every cache warm we expect 10 minutes, but have not measured that, nor a run on a new machine.

## What went wrong on the way

- In a trial without the old releases, a test built one and took 394 s. The stages build them first.
- With the tests at the lowest priority and a load of 143, 2 of 395 untimed tests failed, both of
  `upgrade`. So "passes on an overloaded machine" holds up to a point. Only compilers and clang-tidy
  run at low priority.

## When the tree had grown to 900 files

With warm caches the whole took 1,300 s. The two lanes no longer took equally long: `unit`, `tidy`, `sanitize`, `fuzz` and `debian13` ran in turn, and each ended with one program on one core.
All figures below are single runs on a 32-core machine at a load of 100 to 450.

| Change | Before | After |
|-|-|-|
| Four lanes where the machine has the cores and the memory, longest stage first | The sum of five stages | The longest stage |
| The simulator's 200 seeds as 20 programs | 352 s under AddressSanitizer | 72 s for the longest, and 98 s for all that sanitizer's programs |
| `WriteBack`'s ten seeds as ten tests, and `volume` in 16 shards | One shard ran for minutes under ThreadSanitizer, and that test is the longest without it too | 124 s for the longest, and 136 s for all |
| `log`, `volume` and `tcp` in shards without sanitizers too | 196, 127 and 50 s | Their longest shards take 56, 73 and 35 s. The stage still takes 257 s, which is `models` |
| The tests that build the next release start first | They took up to 185 s, and started late | Not measured alone |
| clang-tidy checks up to 24 files of a folder as one | 8.6 core-seconds for a file of `src/volume`, which has 66 | 145 for all 66, with two scans of the whole tree's headers |

A run of the untimed stages with all these changes took 15 minutes, at a load of 100 to 300 from other work. `sanitize` set that length with 846 s, of which 610 went to compiling at the lowest priority.
`cluster` took 468 s, the build 39, and the timed stage 341. The whole has not been timed on an idle machine, nor on a new one.

**Why clang-tidy was slow.** Its version 14 runs every check over the system's headers, and then hides what it found. `-fdelayed-template-parsing` saved 0 to 13%, and leaving the check of reserved names to the compiler another 15%.
Joining files saves three quarters. A fifth of the files clash with a neighbour over a private name, so a batch that fails is split by whom the errors blame, and only a file that is checked alone can fail. Finding the clashes by a plain parse first, and batches of 24 in place of 12, raised the gain from about two times to four.
One thing can hide in a batch: an unused `using` whose name a later file uses. Fewer new files than cores are still checked singly.

**A new machine is bound by its processors.** The build takes 5,300 core-seconds for 917 files. At that rate the five earlier releases, with 2,056 files, take about 10,000, and the three sanitized builds and Debian 13's about as much again.
With clang-tidy and the tests that is some 35,000, or 18 minutes of 32 cores before the timed stage begins. No order of stages brings that under 20 minutes. A precompiled header saved 2 to 35% on four files, which did not seem worth a second way to compile.
What would do it is to fetch the earlier releases' programs in place of building them, and there is nowhere to fetch them from.

## Open

Showing 19 passes in 20 with 95% confidence takes 59 clean runs of the whole. We have not had them.
