# Threads that loop on calls kept all input from the server

Status: fixed

**Found by** an independent model tester, in [the eighth audit](../audits.md#the-eighth-audit). Another found the loops of `stat`.

**How it showed.** One Python 3.11 thread looped on `os.sched_yield()` while another answered requests. Those took 2 to 4 s each, against 11 ms on Linux.
With twelve such loops, requests went unanswered for 25 s, and `status` said "protected". Twelve C threads that looped on `stat` did the same for 11 s, on a busy host.

**Cause.** An entry had one limit of work, and input came last. A thread's share grows with the round's length, and with how cheap its calls turn out to be. So there were three ways to use up every entry:

- One resumed thread's share was as large as the entry's.
- Many threads together reached the limit before any had used its own share. They stayed runnable, and each round renewed their shares.
- Threads that timers woke did.

**Fix.** An entry has three stages, each with [its own limit](../fair-rounds.md#turns-that-do-not-depend-on-prices). If input fills its stage, another of its lines goes first in the next.

Beside one yielding Python thread, another process now answers within 0.02 s, and beside twelve within 0.45. Before, the same script gave 3.9 and 8.0.

**Wrong guess.** That a yield's price was to blame. No price is right for every loop, and fairness no longer depends on them.

**Test.** `Rounds.NeitherInputNorThreadsStarve` gives the real runtime 1 to 50 loops of five kinds, rounds of 1 to 200 ms, and logged times that are wrong by up to 100 times either way. 15 of its 30 seeds fail without the fix.

**Cost.** An entry in which all three stages are full does three times the work that one could before.
