# A rebuilt replica threw its fresh copy away

Status: fixed

**Found by** `bench/table samba-faults`, with 3,125 sessions.

**How it showed.** About 18 s after it had copied a checkpoint, the replica asked for another and began again. It was not ready after 100 s.

**Cause.** A replica whose backlog does not halve in 5 s may skip ahead once, by a fresh checkpoint. An empty disk is given a fresh one too, but that did not count
as the one try. The second copy left just the backlog that the first had.

**Fix.** It counts.

**Options that lost.** Counting every copy would deny the shortcut to a replica that was given an old checkpoint.

**Test.** `AFreshCheckpointIsNotReplacedForGainingSlowly` in `tests/replica/transfer_policy_test.cc`.

**Cost.** None. A replica that falls further behind still skips ahead.
