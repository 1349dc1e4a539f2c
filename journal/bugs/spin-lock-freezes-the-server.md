# A thread that waited for a spin lock froze the server

Status: fixed

**Found** in the project's own notes; an independent model tester reproduced it.

**How it showed.** Two threads shared a `pthread_spin_lock`, whose holder made a call. No session was answered again.

**Cause.** Threads change only at calls, and the waiter makes none.

**Fix.** Spin locks wait with `pause`. It is now [marked](../processor.md) like `cpuid`, and counts as a yield. Loops without it are
[another matter](busy-loop-freezes-the-server.md).

**Test.** `Edges.ASpinLocksHolderMayMakeCalls` in `tests/syscalls/edges_test.cc`.

**Cost.** Each `pause` is a trap, like `rdtsc`, which takes 3 µs. The search of a program has about twice as many places to judge. Neither was measured. The runtime version changes.
