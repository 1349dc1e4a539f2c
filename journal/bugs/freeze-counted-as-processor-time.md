# A freeze counted as processor time, and a worker was killed

Status: fixed

**Found by** a model tester.

**How it showed.** A backup was down, and the primary froze for 9 s. A worker that had used 2 s was then killed by its RLIMIT_CPU of 8 s.

**Cause.** A busy thread's turn was timed by the host's clock, and all of it was charged to its process.

**Fix.** Such a turn is logged in two parts: the processor time of its process, and the rest. Only the first is charged. Both still size the thread's next share, since a wait for the disk holds others up too.

**Test.** `ProcessorTime.LeavesOutAFreeze`.

**Cost.** Two readings of a processor clock in each turn of a busy thread.
