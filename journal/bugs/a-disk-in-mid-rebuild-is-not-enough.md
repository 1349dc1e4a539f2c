# A group could not recover from one disk if that replica was being rebuilt
Status: fixed

**Found by** the simulator's seed 707, which was then [excused](../eased-tests.md). A model tester wrote the story below.

**How it showed.** A replica returns after the others have trimmed their logs past its checkpoint. Before it has copied a new one, the other two disks are lost.
The steps for recovery [from one disk](../../docs/recovery.md#from-one-disk) then started no group, though that disk never failed. Had the replica stayed down, they would have.

**Cause.** `Follower::start_again_from` drops the log and begins again at the leader's base, so that the replica can confirm entries during its copy. So does `LogBound`, in a long copy.
The checkpoint no longer joined the log, and `trust` did not change that.

**Fix.** The log's store keeps the segments that continue the checkpoint until another has replaced it. `trust` has a replica whose log joins no checkpoint within reach
[fall back](../fallback.md) on those, and shows that first. `status` says which machine should return instead.
At first, damage to the new log deleted those segments too, and `export --state --skip-damaged` did not use them. A model tester found both.

**The same mistake elsewhere.** A leader could tell both followers to drop their state in one turn, each in the belief that the other had one. It now waits for the first one's answer.

**Tests.** `test_a_disk_in_mid_rebuild_gives_all_that_it_had_before` in `tests/cluster/test_trust.py`, `FallbackTest`, `NodeLastDisk`, and the simulator's theme `rebuild`.
Its `lose_two_logs` no longer avoids the case.

**Cost.** A start in mid-rebuild reads the log twice. The kept segments count against the log's room.
