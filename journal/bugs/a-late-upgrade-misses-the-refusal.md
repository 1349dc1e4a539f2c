# An `upgrade` that looked late waited for its peers, and missed why they had refused
Status: fixed

**Found by** `test_writes_that_no_replica_can_repeat_are_dropped_only_by_name`, in 3 of 25 runs. That test was then [eased](../eased-tests.md), and a model tester wrote the one below.

**How it showed.** One machine's `upgrade` refused, and named the option that would let it go on. Another that was a few seconds slower waited until `--timeout`,
and said only that the first did not take part. Nothing was lost.

**Cause.** An `upgrade` that refuses stops its old replica. `WindDown::step` returned at the first replica that it could not reach, before it looked for a reason to refuse.

**Fix.** One that refuses tells its reason at its replica's address until the others have left, for up to 10 s. They stop and repeat it. Two that are later still judge a dispute by themselves.
One that is alone and later than that cannot tell a refusal from an interruption, and rightly waits for the next run.

**Tests.** `test_upgrades_that_look_late_refuse_as_the_first_did` in `tests/cluster/test_upgrade_unsaved.py`, which was an expected failure. The eased tests there ask for all three refusals again.

**Cost.** A refusal takes up to 10 s longer.
