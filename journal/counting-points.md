# How does a loop without calls take turns?

**Problem.** Threads change only at calls, because every replica must change at the same instruction. So one long query held up all of PostgreSQL's sessions, and `statement_timeout` could not end it.
Redis with `io-threads` and MongoDB 8 froze for good, since their threads count as they wait for one another. The clocks also stood through such a computation, so a lease that followed it could end at once.

An earlier trial ruled out hardware counters, which many virtual machines lack, and a logged order of threads, which lets the primary run ahead of the log. It proposed counting in the slow loops themselves,
and found that a count cost one tight loop 0.04 ns a pass.

**Choice.** The primary names an instruction in the log. Every replica patches it to take a weight off a budget, and a thread that has used the budget traps. The options below were decided by reasoning, unless a figure is given.

## Where is the point?

The runtime already stepped a silent thread through 512 instructions, to see whether it [spins](bugs/busy-loop-freezes-the-server.md). The same trace now proposes the point, so there is no profiler.
We first meant to look for the loop's head. That is not needed: any instruction that comes round will do, and a query's executor has no loop that fits in a trace.

| Rule | Reason |
|---|---|
| One that came round again, as seldom as may be | The outermost loop that shows costs least. One that came only once may never come again |
| A single instruction of five bytes or more, if there is one | No jump can land inside its patch |
| No call, and no `lock` | Unwinders would see the trampoline. The C library jumps past a `lock` prefix, into its instruction |
| Only after 25 ms of processor time | On a crowded host any code is silent for 50 ms, and would get points that it does not need |

A poor point costs little: if the thread is silent for as long again, it gets another.

## How is a short loop patched?

| Option | Verdict |
|---|---|
| `int3` at the point | A trap takes about 2 µs, a thousand times a tight pass |
| Move the whole loop, and enter it by `int3` | An inner loop that is entered a million times a second would pay the same |
| **A jump over several instructions, aimed so that each of their first bytes is `int3`** | Chosen. Patched calls already use the trick. The trampoline must lie where the distance has those bytes, so each has a page of its own |

The count may touch neither the flags nor the stack's red zone. So it saves `%rcx` through `%gs`, subtracts with `lea`, and tests the sign with `bswap` and `jrcxz`.

## Where is the count kept?

A counter in the server's memory would be the same on every replica, but threads would share it, and each point would need a writable page. Instead each return to the server's code fills the budget.
Those returns are the same on every replica, so no checkpoint holds a count. It also means that a thread which makes calls never traps, however often it passes a point.

A thread must then never be left in the middle of the counting. That happens only to a server that steps itself, which is moved past it.

## What of a first run that never ends?

No later entry can help, since the runtime never reaches it. A [`Kill`](logged-deaths.md) already reaches back to an entry that has released no output, so one that kills nothing carries the points.
That costs every replica a replay, which a finite computation would not have needed. Nobody can tell the two apart, so the group waits for as long as the replay would take. Clients then wait at most about twice as long as with the right guess.

A worker's kill at `computation_limit` costs the same replay, and ends all of PostgreSQL's sessions. So the points are tried first.

## Who gets a point?

At first every process that had the file was patched before its first instruction. But code is not only run. V8 copies its built-ins as it starts, and Go's FIPS mode checksums its own, so [one slow request broke every later start](bugs/counting-point-broke-later-starts.md).
These options were weighed by reasoning.

| Option | Verdict |
|---|---|
| Make patched pages execute-only, and show a reader the original bytes | It would be exact. It needs protection keys, which many hosts lack, and replicas must agree |
| Patch at the first pass, by a page fault or a breakpoint | Go's checksum runs the very loop that it checks |
| Only the process that was found in the loop | Each of PostgreSQL's sessions would have a first run |
| At the first `accept` or read, and forks inherit | A forked worker that checks itself as it starts would still fail |
| **At each read from a client. Forks begin afresh. A point also goes wherever it was needed: to its finder, and to later forks if that was a fork with no client** | Chosen. Without the last part, every parallel query would be a first run |

A replay's points used to count from the start of the entry, which may hold the program's start too. Now they count from the moment at which the thread fell silent.
A library's constructor could meet a patch that another thread's read had caused, so a read counts only if the thread that last loaded code is the reader, or is waiting.

**What is left.** A process that reads its code after it has read from a client [still sees the patch](bugs/code-that-reads-itself-sees-a-counting-point.md).

## How is a string instruction counted?

One `rep movsb` may take milliseconds. Hiding ERMS from `cpuid` would make the C library use loops, but compilers emit `rep` regardless, every server would pay, and a point inside `memcpy`'s loop would cost far more than one beside it. So that was not tried.
Instead the budget is kept in bytes, and the trampoline takes `%rcx` off it. The test comes after the instruction: before it, a signal at each trap would send a large copy back to its site for ever.
Where no jump fits, the patch is `int3` alone. Our first version charged only that trap, and a loop of 1,000 copies of 8 MiB then ran in a single round.

## What it gains and costs

`bench/table long-query` runs a join of 36 million pairs three times, each in a new session, while another session asks every 10 ms. This is one run, on a busy machine.

| | First run | Second | Third |
|---|---|---|---|
| The join, bare | 4.07 s | 3.67 s | 3.80 s |
| The join, protected | 4.20 s | 8.15 s | 8.22 s |
| The other session's longest wait, bare | 20 ms | 5 ms | 4 ms |
| The same, protected | 4,158 ms | 68 ms | 73 ms |

One run on 32 quiet cores, at 2c3911dc, took 2.38, 5.41 and 5.55 s, and the other session waited at most 2,347, 13 and 10 ms. So the target of 50 ms is met there, and counting more than doubles the join's time.

The aim was 50 ms. The join itself takes twice as long once it takes turns.

A model tester ran Go with its collector and recovered faults, Java, Node, and Python with threads, forks and a signal every 3 ms, through crashes and a power loss. All 89 answers were as on Linux.
A Go server that only computes gave 16 answers in 24 s, against 31 without points, on the same busy cores.

## Why did the join take twice as long?

I first blamed the wait for each round's entry. But the second run took about three times the first one's *processor* time. A profile gave 26% to the trampolines and 16% to the kernel and the runtime, which serve the traps.
The loop had five points. The first run is traced every 100 ms, each trace starts elsewhere and so found another best instruction, and each point was weighted as if it were alone. So traps came five times too often as well.

Now a trace that passes a point which has been proposed already chooses that one. These are two runs of each, in turns, on four cores of a busy machine, so they show only the direction:

| | Before | After |
|---|---|---|
| Points in the join | 5, 5 | 2, 3 |
| Processor time of its second and third runs, in s | 7.4, 6.4; 5.7, 6.6 | 3.2, 3.3; 4.7, 4.3 |
| The same of its first run, which has none | 2.4 to 4.1 | 1.9, 3.6 |
| Go sorts 3 million numbers, without and with points; one run | 0.93, 1.01 | 0.80, 0.98 |
| Go's tight loop of shifts, likewise | 0.79, 0.99 | 0.82, 1.03 |

Go did not gain. Its points cost about a quarter in processor time, so the halving above may have been mostly the busy cores' delay of each entry. Nothing here has been timed on quiet cores yet.

**A cheaper point** was timed by itself, once, on the same busy Xeon:

| ns a pass | Bare | The two jumps alone | Today's count | `sub` on the budget, and `js` |
|---|--:|--:|--:|--:|
| A loop of one addition | 0.8 | 2.0 | 5.0 | 3.0 |
| A loop of five dependent instructions | 3.0 | 2.9 | 3.3 | 2.7 |

The short form changes the flags, so it fits only before an instruction that sets them all. It would be a second kind of trampoline, and gains little but in the tightest loops, so it was not built.
A larger budget would make traps rarer, but threads that wait for each other in a loop would waste that much more at each turn.

MongoDB 8.3 now becomes the primary of its replica set. That cost one replay and about 8 s, the first time. Since programs begin without points it may recur at each start, which was not measured. Its transactions then came through two crashes and a rebuild on one connection.

**What is left.** Generated code cannot be patched, and so Java's, Node's and PostgreSQL's compiled loops still hold everyone up. A first run does too. Points are forgotten when the group moves to another runtime.

**Tests.** `tests/process/counting_test.cc` compares loops of awkward shapes with their results on Linux, through a checkpoint and on a second replica. `tests/cluster` has PostgreSQL's timeout and Redis's threads, each through a crash, and MongoDB.
