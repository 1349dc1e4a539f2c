# A move to another runtime dropped a finished command's output
Status: fixed

**Found by** a model tester.

**How it showed.** `cat spool && rm spool` ran to its end, with a slow reader. After `restart` had moved the group, the caller got 64 KiB of 1.1 MB, and status 125.

**Cause.** The next runtime knows no jobs. And a caller that was told so dropped what it had not yet written.

**Fix.** The move waits until every caller has left, or has been silent for its lease. The primary tells callers to take the rest without waiting for their readers. A caller always writes what it has.
Carrying jobs over would not have helped a move from 0.5.0, whose runtime writes what is carried.

**Test.** `test_a_move_loses_nothing_of_a_command_that_has_ended` in `tests/cluster/test_pinned_runtime.py`.

**Cost.** The server is down for up to a second longer if a command runs, or 20 s if its caller has just been killed. A caller of 0.5.0 with a stuck reader makes the group give the move up after 30 s.
