# Restarting every node hid a loss that had been detected

Status: fixed

**Found by** a model's review of [the fix for two old disks](two-old-disks-lost-a-write.md).

**How it showed.** A gateway had stopped a group that went on without a write. The gateway and the replicas were
restarted, as an operator might try, and the group served without the write, under "protected".

**Cause.** The replicas knew of the loss only in memory.

**Fix.** It is stored in the log's note. It ends with `trust`, or when a better log replaces this one, and no longer when
the entry's place is trimmed.

**Test.** `test_a_loss_is_remembered_when_every_node_restarts` in `tests/cluster/test_witnesses.py`.

**Cost.** None.
