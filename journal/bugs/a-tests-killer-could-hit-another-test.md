# One test's stand-in for the OOM killer could kill another test's runtimes

Status: fixed

**Found by** repeating `test_shared_memory_counts_when_deadly_cuts_cost_a_process`, which failed once in 57 runs.

**How it showed.** The right process was killed. But one replica's runtime then got SIGKILL in every restore for a minute, while the others restored the same checkpoint.
The test's own killer does not count the only large process that was left.

**Cause.** It is inferred, since nothing records who sent a signal. `OomKiller` went on watching the numbers of parents that had ended. This machine went through its 32,768 numbers in about a
minute, and a thread's number does as well as its process's. In that minute, tests of `upgrade` were waiting beside it with such a killer, whose limit of 150 MiB that process just exceeds.

**Fix.** The killer holds a pidfd of each parent, and leaves those that have ended alone. The audit had done so for itself.

**Test.** None: it would have to choose a process's number on a shared machine.

**Cost.** None.
