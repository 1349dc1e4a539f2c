# Nested epoll sets hung the group
Status: fixed

**Found by** a model tester.

**How it showed.** Five sets watched each other through 1,000 descriptors each. One `write` to the pipe at the bottom never returned. `computation_limit` killed nothing, and `restart --force` failed.

**Cause.** Only the depth was limited, and an event follows every path: 10^12 of them. And [nothing ended a call](../endless-calls.md).

**Fix.** `epoll_ctl` applies Linux's limits on paths, and gives EINVAL. It visits each set once for that.

**Elsewhere.** Those limits hold only where a file lies at the bottom. Sets that had once been ready stayed queued, so `poll` of the top one still followed 500^4 paths. What is not ready now leaves the queue.
Adding or removing an interest searched all of its file's, so closing a file with 500,000 took quadratic time. They are now in a list.

**Tests.** `Epoll.LimitsThePathsThatAnEventTakes` and `Epoll.WideSetsThatWereOnceReadyAreVisitedOnce` in `tests/syscalls`, and `Graphs.AreRestoredAndTakenApart` in `tests/process`.

**Cost.** 16 bytes more for each interest, and as many fewer for each file.
