# During a long rebuild the new replica's log grows until its disk is full

Status: open

**Found by** the project's own earlier tests.

**Cause.** A replica stores the live log while it copies a checkpoint, and can trim nothing until it has one.

**Tried.** Nothing yet. It would have to drop the start of its log, and then needs a later checkpoint than the one
that it is copying.

**Test.** `test_a_replica_that_waits_for_a_copy_keeps_a_bounded_log` in `tests/cluster/test_known_issues.py`, an
expected failure.
