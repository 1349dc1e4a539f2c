# Two requests shared a microsecond, and beanstalkd's timeouts stopped

Status: fixed

**Found by** the gate. `test_beanstalkd` failed once: after its second crash, a `reserve-with-timeout 0` got no answer in 30 s. It failed again in 1 of 160 repeats.
Other clients were being served, and beanstalkd's own figures showed the client as waiting.

**Cause.** Within an entry the clock moved 20 ns a call, so several requests saw one microsecond. On Linux they never do, since each takes a few calls to the kernel.
beanstalkd 1.12 keeps connections in a heap by deadline. By our reading of its source, removing the last element drops its parent instead if their deadlines are equal.
The removed one stays, and hides later deadlines below it. So reservations do not expire, and waits do not end.

| Eight workers reserve jobs while another touches its own, for 15 s | Waits | Hung, for 1.5 s each |
|---|--:|--:|
| Linux | 38,206 | 0 |
| Linux, with the clock 50 times too slow | 1,370 | 10 |
| 0.5.0, with no fault | 615 | 9 |
| With the fix, in four runs | 14,759 | 0 |

**Wrong guesses.** Both failures followed the crash onto a rebuilt replica, so we first read the restore and the takeover. They had no part in it: the first check's `touch` made the tie, and the second check met it.
A first script without `touch` showed nothing in 10,918 waits.

**Fix.** A read or write that follows a reading of the clock adds a microsecond. It does not if the clock is already 20 ms ahead of the entry's, which takes over a million such pairs a second.

| Other options, by reasoning | Why not |
|---|---|
| Any call adds it | A loop that yields and looks at the clock would use up the 20 ms for everyone |
| No limit | A server that reads byte by byte, and looks each time, would let a client move its clock a second for each megabyte |
| Pay from the 250 µs that leaps have | One entry can hold thousands of requests |

**Test.** `Clocks.ReadingsAroundAReadOrWriteDifferByAMicrosecond` in `tests/syscalls`, which fails without the fix. `Clocks.ReadsAndWritesCannotRunItFarAhead` checks the limit.

**Cost.** One test of a flag for each read or write.
