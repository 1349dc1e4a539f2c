# Forks can take the memory that a checkpoint needs

Status: open

**Found by** reading. The kill that could follow was never shown.

**Cause.** A fork counted as a small object, and so was allowed until the machines were three quarters full. But each copies page tables, and a cut copies them all again.

**Tried, and undone.** Beyond half, a process with seven relatives could not fork. We guessed that its child could map nothing anyway. But a model tester's forking server,
whose children need no new mapping, then served 7 of 20 clients.

**To try.** Log the page tables' size beside the measured use, and count it twice for a fork.

**Test.** `Limits.ForksLeaveACheckpointItsHalfButAServerCanStillSave`, an expected failure. It shows only that forks go on beyond half, whatever the use consists of.
