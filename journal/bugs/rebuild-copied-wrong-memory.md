# A rebuild copied one backup's wrong memory, and the two outvoted the primary
Status: fixed in part

**Found by** the eighth audit, in 2 of 9 rebuilds, and by a model tester after a switchover.

**How it showed.** A few bytes change in one backup's memory. The other backup is rebuilt from it. When the server reads those bytes, two replicas agree, and the client gets them.
That also happened after a sweep had found the difference, if the primary had changed since.

**Cause.** A copy and its source counted as two votes. And only the present leader's findings were heeded, which it kept in memory.

**Fix.** Every replica passes on and stores the latest finding about each. A checkpoint's note names whose memory it holds. The primary [sweeps beside the source](../sweeps.md#rebuilds)
of a copy, which is not ready and has no vote until they agree. If they differ, it replays from the primary's existing checkpoint instead. A primary that is in doubt loses a tie.

**A wrong guess.** At first the copy asked the primary for a fresh checkpoint. A model tester showed that this only moved the bug to the primary's memory.

**What is left.** If the wrong bytes are in the primary's checkpoint already, only two witnesses exist, and nothing shows which is wrong. The primary's stands, as it would on a single machine.
So it does if the copy ends before the sweep, and before the replica's log has reached it: the log then begins there, and only a fresh cut joins it.
This is a trade: 0.5.0 kept the backup's memory, and a second model tester showed that it is right where the primary's checkpoint is wrong (3 runs of 3, against 0 of 4 now).

**Tests.** `test_a_rebuild_does_not_spread_wrong_memory` in `tests/cluster/test_wrong_memory.py`, `Comparisons` in `tests/replica`, and `rebuild_beside_wrong_memory` in the simulator's theme `rebuild`,
with switchovers and power losses.

**Cost.** One sweep for each rebuild, in up to 28% of the primary's time. The replica is ready only after it, or after its own next checkpoint.
