# Many POSIX timers took quadratic time

Status: fixed

**Found by** an independent model tester.

**How it showed.** In an earlier trial, a server that made 50,000 timers with `timer_create` served nobody for 10 s. Linux needs under 0.1 s.

**Cause.** Each call counted the process's timers by walking them. Two relatives would have shown once they fired together:
each searched the whole queue for its own signal, and each signal was taken from the front of a vector.

**Fix.** Each process has its own map of timers, which knows its size. The queue is a map by number and order of arrival, and a
timer remembers its signal's place. The 50,000 now take 0.05 s.

Forks, exits and `wait4` still walk all processes or children. That is left: a fork costs far more than such a walk.

**Test.** `Limits.TheMostTimersQueueOneSignalEach` in `tests/process/limits_test.cc`. It checks the limit, the order and the overruns
of 65,536 timers through a restore. It bounds no time, so it passed before too, in 20 s against 5 s.

**Cost.** A pending signal takes a node of the heap.
