# New threads passed a lock on once in a round

Status: fixed

**Found by** a model tester, in [the fix for new threads](new-threads-kept-input-out.md). No release had it.

**How it showed.** 3,000 connections' threads each made 2,000 quick calls under one mutex, with the backups 2 ms away. A light client that needed the mutex waited 10.5 s, against 0.2 on 0.5.0.

**Cause.** Each thread had to prove quick by itself. It ran out of its share while it held the lock, and the server idled until the next round.

**Fix.** What one new thread proves holds for all, for 64 rounds or until any resumed thread proves slow. The light client now waits 0.3 s.

**Option that lost,** on paper. A thread that inherited its parent's proof for good would bring the first bug back.

**Test.** `Shares.NewThreadsDoNotEachKeepALockForARound`.

**Cost.** A slow thread that starts just after a quick one gets its first share without the surcharge, as in 0.5.0.
