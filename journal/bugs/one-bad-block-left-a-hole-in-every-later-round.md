# One bad block on one backup left a hole in every later round

Status: fixed

**Found by** a model tester.

**How it showed.** The mirror called a block damaged on every replica, though two had it, and exited with 0. No later round fetched it, and the promoted server got EIO.

**Cause.** The other replicas had cut no checkpoint since the block was written, so they could not lend it. The second attempt skipped it, and stored its hash over zeros. Each later round went by that hash.

**Fix.** Each other replica cuts a checkpoint and is tried as the source, before any block is skipped. A skipped block is recorded, asked for again with each round, and reported. `--once` then exits with 1, and the latest whole round is not dropped.

**Test.** `test_a_round_is_taken_from_another_replica_than_one_with_a_bad_block` in `tests/cluster/test_far_copy.py`. `Rounds.ABlockThatWasSkippedIsOnRecordUntilItTurnsUp` in `tests/volume/rounds_test.cc`.

**Cost.** After such damage, the primary may have to cut a checkpoint.
