# POSIX timers that shared a standard signal lost their expiries

Status: fixed

**Found by** an independent model tester, with no fault.

**How it showed.** Eight timers with SIGALRM were set for one moment. Linux ran the handler eight times, and the runtime once.

**Cause.** Every standard signal was merged with a pending one of its number. Linux gives each timer a place in the queue of its own.
A timer's real-time signal was lost in the same way when the queue was full.

**Fix.** A timer's signal is always queued. It still has one there at most, and counts overruns on that. A deleted timer's signal may stay, so
`timer_create` fails with EAGAIN while the queue is full, which bounds it.

**Test.** `Timer.EachQueuesItsOwnSignalThoughTheNumberIsPending` in `tests/syscalls/signal_test.cc`, which is compared with Linux.

**Cost.** None.
