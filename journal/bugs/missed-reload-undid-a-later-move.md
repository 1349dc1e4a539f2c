# A replica that had missed a reload undid a later move

Status: fixed

**Found by** a model tester, before the seats were released.

**How it showed.** b was given a file that moved c to X, but was not reloaded. Later `move` took c on to Y, and X was stopped. When b restarted, the seat went back to X, in 2 runs of 2.

**Cause.** At a start, any entry that differed from the file last read counted as an edit made just now.

**Fix.** At a start, an entry counts as edited only if the file last read agreed with the seat, or had a move pending. Otherwise the edit may be older than the seat's last move.

**Cost.** A fresh edit of a file that lagged moves nothing at a start. A reload in its place, another replica's edit or `move` does. A reload is taken as the operator's present word, so reloading the stale file still moves the seat.

**Test.** `AMissedReloadDoesNotUndoALaterMove` in `tests/replica/seating_test.cc`, which failed before.
