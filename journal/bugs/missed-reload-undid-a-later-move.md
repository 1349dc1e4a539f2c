# A replica that had missed a reload undid a later move

Status: fixed

**Found by** a model tester, before the seats were released.

**How it showed.** b was given a file that moved c to X, but was not reloaded. Later `move` took c on to Y, and X was stopped. When b restarted, the seat went back to X, in 2 runs of 2. In 0.7.0, another model tester got the same from a reload with that file.

**Cause.** Any entry that differed from the file last read counted as an edit made just now.

**Fix.** At a start or a reload, an entry counts as edited only if the file last read agreed with the seat, or had a move pending. Otherwise the edit may be older than the seat's last move.

0.7.0 had that rule only for a start, and took a reload for the operator's present word. But a queue that runs late reloads too.

**Cost.** A fresh edit of a file that lagged moves nothing, and `status` says so. Another replica's edit or `move` does.

**Test.** `AMissedReloadDoesNotUndoALaterMove` in `tests/replica/seating_test.cc`, which failed before.
