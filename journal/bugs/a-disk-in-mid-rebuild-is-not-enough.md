# A group cannot recover from one disk if that replica was being rebuilt
Status: open

**Found by** the simulator's seed 707, which was then [excused](../eased-tests.md). A model tester wrote the story below.

**How it shows.** A replica returns after the others have trimmed their logs past its checkpoint. Before it has copied a new one, the other two disks are lost.
The steps for recovery [from one disk](../../docs/recovery.md#from-one-disk) then start no group, though that disk never failed. Had the replica stayed down, they would.

**Cause.** `Follower::start_again_from` drops the log and begins again at the leader's base, so that the replica can confirm entries during its copy.
Its checkpoint no longer joins its log, so it counts as having no state, and `trust` does not change that.

**A fix to try.** Let `trust` start from the old checkpoint when no replica has state.

**Test.** `NodeLastDisk.IsEnoughInMidRebuild` in `tests/log/node_test.cc`, a strict expected failure. `IsEnough` leaves out the return, and passes.
It has not been shown on real processes. The simulator's `lose_two_logs` still avoids the case.
