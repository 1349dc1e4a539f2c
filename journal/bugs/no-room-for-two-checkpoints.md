# A replica that had missed a rewrite of most files never caught up
Status: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The files took over half of its disk. Each copy failed with ENOSPC, and `status` said only that it waited for a checkpoint.

**Cause.** A copy frees nothing of the old checkpoint until it is whole.

**Fix.** The copy stops while the log still has 64 MiB. If the new checkpoint would fit alone, and both peers are sound and want no copy themselves, the replica deletes the old one. Otherwise `status` says what is missing.
This is the one repair that [gives up a stale copy](../fallback.md) first. The alternative is two copies for good. A block that only the old checkpoint had sound goes with it.

**A wrong guess.** At first only one try stopped early, in case the next would just fit. A model tester showed that beside a dead peer the next filled the disk, and stopped the group.

**Tests.** `test_a_replica_without_room_for_two_checkpoints_catches_up` in `tests/cluster/test_recovery_disks.py`, and `ACheckpointIsGivenUpOnlyBesideTwoThatStay`.

**Cost.** It copies the unchanged blocks too. Each answer of a transfer costs a `statfs`.
