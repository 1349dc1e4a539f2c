# A rebuild copied one replica's wrong memory, and the two outvoted the third
Status: fixed

**Found by** the eighth audit, in 2 of 9 rebuilds, and by model testers after a switchover and in the primary's checkpoint.

**How it showed.** A few bytes change in one replica's memory. Another is rebuilt from it. When the server reads those bytes, two replicas agree, and the client gets them.
That also happened after a sweep had found the difference, and `status` said "protected" with no note.

**Cause.** A copy and its source counted as two votes. And only the present leader's findings were heeded, which it kept in memory.

**Fix, in 0.6.0.** [Doubts](../doubts.md) have since replaced it, and its tests. Every replica passes on and stores the latest finding about each, and the last sweep that each passed. A checkpoint's note names whose memory it holds.

- A copy of a checkpoint that has passed no sweep has one vote with its source, whoever leads. The primary [has their memory compared](../sweeps.md#rebuilds) with the third's.
- If the source is put in doubt, the copy replays from the third's existing checkpoint. If that has passed a sweep, it is a true third witness.
- Output on which two replicas differ, whose memory was known to differ, waits for such a witness. The one that led the sweep replays, if it has such a checkpoint. With none the group stalls, and `status` says why. Nobody overwrites either version.

**Why it may stall.** Let both survivors have cut since the bytes changed, and the third be wiped. "The primary's changed from X to Y" and "the backup's changed from Y to X" then leave
the same bytes on every machine. Any rule that answers is wrong in one of them.

**Wrong guesses.** 0.5.0 in effect believed the backup. The first fix asked the primary for a fresh checkpoint, which only moved the bug to the primary's memory.
The second took the primary's existing checkpoint for a third witness, even if that held the wrong bytes already.
The third kept a tie only in the leader's memory. A model tester broke it with any one crash or pause, so every replica now stores it.

**What is left.** Two replicas that differ before any sweep has told their memory apart look like a server that is not deterministic. With no third vote the primary's copy then stands, as it would on a single machine.
That includes the seconds of a rebuild before the copy is `ready`.

**Tests.** `tests/cluster/test_wrong_memory.py`; `DisputeTest` and `Comparisons` in `tests/replica`; and the simulator's theme `rebuild`, with switchovers and power losses.

**Cost.** One sweep for each rebuild, in up to 28% of the primary's time, and one for each dispute. A copy of a backup is ready only after it, or after its own next checkpoint.
In a dispute, a reply waits up to 1 s for the digest of a backup that is in step, where it waited 10 ms. The tie above is a stall, where 0.5.0 was right half of the time.
A server that is not deterministic can meet it too, if its copies' memory has long differed and one replica is away.
