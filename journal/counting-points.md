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

## What it gains and costs

`bench/table long-query` runs a join of 36 million pairs three times, each in a new session, while another session asks every 10 ms. This is one run, on a busy machine.

| | First run | Second | Third |
|---|---|---|---|
| The join, bare | 4.07 s | 3.67 s | 3.80 s |
| The join, protected | 4.20 s | 8.15 s | 8.22 s |
| The other session's longest wait, bare | 20 ms | 5 ms | 4 ms |
| The same, protected | 4,158 ms | 68 ms | 73 ms |

One run on 32 quiet cores, at 2c3911dc, took 2.38, 5.41 and 5.55 s, and the other session waited at most 2,347, 13 and 10 ms. So the target of 50 ms is met there, and counting more than doubles the join's time.

The aim was 50 ms. The join itself takes twice as long once it takes turns. We have not yet parted the cost of the counting from the wait for each next round's entry, which every thread pays that has used its share.

A model tester ran Go with its collector and recovered faults, Java, Node, and Python with threads, forks and a signal every 3 ms, through crashes and a power loss. All 89 answers were as on Linux.
A Go server that only computes gave 16 answers in 24 s, against 31 without points, on the same busy cores.

**What is left.** Generated code cannot be patched, and so Java's, Node's and PostgreSQL's compiled loops still hold everyone up. A first run does too. Points are forgotten when the group moves to another runtime.

**Tests.** `tests/process/counting_test.cc` compares loops of awkward shapes with their results on Linux, through a checkpoint and on a second replica. `tests/cluster` has PostgreSQL's timeout and Redis's threads, each through a crash.
