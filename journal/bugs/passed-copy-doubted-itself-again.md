# A copy whose sweep had passed put itself in doubt again, and replayed without end

Status: fixed

**Found by** the simulator, in seed 44 of the theme `chance`. The code at fault is that of 0.7.0. It has not been shown on real processes.

**How it showed.** Both backups ran memory from one source that had once been in doubt. They restarted from their checkpoints five times a second, and never became ready. No byte was lost or wrong.

**Cause.** Each sweep matched the primary's, which cleared the doubt. But in its next turn a backup first took its source's old doubt for its own again, as a copy must,
and only later noted that the sweep had made it no copy any more. With no third independent copy, it began to replay in between, and so forgot the sweep.

**Fix.** `ServerLifecycle::review_memory` takes the sweep's verdict first. The same mistake may explain [the backup that kept copying](rare-seeds-that-cost-time.md), which was not checked.

**Test.** `simulation_chance` fails without it. That rests on one seed, so a change to the cores may hide the bug's return.

**Cost.** None.
