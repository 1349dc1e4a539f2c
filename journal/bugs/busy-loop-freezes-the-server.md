# A thread that waits in a loop with no call and no `pause` freezes the server

Status: open

It is fixed for loops that repeat exactly, and by [counting points](../counting-points.md) for those in programs and libraries. It is open for other loops in generated code.

**Found** in the project's own notes.

**How it shows.** `while (!flag) {}`, where another thread is to set the flag, never ends, and nobody is answered. `status` names the thread, and
`restart --force` kills the server. No byte is wrong.

**Cause.** Threads change only at calls and at [marked `pause` instructions](spin-lock-freezes-the-server.md). Every replica must change at the same
instruction, and a timer lands on a different one on each.

**What was fixed.** A loop whose state repeats is the same whenever it is noticed, so it needs no logged point. A thread that has made no call for 50 ms is stepped, with a hash of its registers and of each
instruction's memory operand. If two rounds are alike, they made the same stores, so the second left memory as it found it. The thread is then stopped where the round's registers sort first, and waits for the next entry.

No store has to be decoded for that, which the earlier plan had assumed. Whatever an instruction reads shows in a register or in its operand, and the few that do neither are not followed. A replica finds a round if and only if it has at most
512 instructions, wherever it starts to look. One that fails to look can only stall, since the loop has no other way on.

A server's only thread, with no timer set, is left to spin, so that `status` still reports it as stuck. So is a command's.

**What is left, and why.** Generated code cannot be patched, since its owner may read, move or rewrite it. A loop there that counts has another state at every turn, so the point must be logged. Counting branches, as rr does, needs performance counters that many virtual machines lack. Without them a backup would have to
start again from its checkpoint, and trap each turn until the count matched: about 3 µs for each nanosecond that the primary had spun. That was not built.
A loop in a [guarded page](../../src/runtime/code/README.md) is not followed either.

**Tests.** `Edges.*BareLoop*` and `Edges.ALoopThatCountsInMemoryIsNotTakenForASpin` in `tests/syscalls/edges_test.cc`, and `test_python_threads_may_wait_for_each_other_in_a_bare_loop` in `tests/cluster/test_check.py`.
`test_a_thread_that_spins_for_ever_holds_nobody_up` in `tests/cluster/test_waiting_workers.py` takes one through a failover.
`test_a_loop_in_generated_code_holds_nobody_up` in `tests/cluster/test_processor_gaps.py` is expected to fail.

**Cost.** One more thread, which wakes 20 times a second. A long computation in a server of several threads is stepped for 512 instructions after 50 ms, and then every 100 ms.
A thread that spins for ever makes each entry take about 2 ms, and a backup that replays them gains slowly.

**Stock servers met it.** A model tester took a group down with `redis-server --io-threads 4` under `redis-benchmark`, whose threads poll in a loop that counts.
And PostgreSQL's `statement_timeout` of 1 s could not end a join in memory, so `computation_limit` killed that worker, which ended all sessions.
