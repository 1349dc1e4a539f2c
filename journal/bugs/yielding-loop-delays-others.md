# A loop of `sched_yield` delays others by seconds

Status: open

**Found by** an independent model tester, in [the eighth audit](../audits.md#the-eighth-audit).

**How it shows.** One Python 3.11 thread loops on `os.sched_yield()`, which keeps the interpreter's lock, while another answers requests. Those then take 2 to 4 s each, against 11 ms on Linux.
In another process, a request that sleeps for 5 ms takes 1.5 to 3.5 s. With twelve clients that each started such a loop, requests went unanswered for 25 s, and `status` said "protected".
A loop of `stat` costs 30 ms. No answer was wrong.

**Cause.** Not found. 06cec45d has it too.

**How to avoid it.** Sleep in the loop.

**Test.** None.
