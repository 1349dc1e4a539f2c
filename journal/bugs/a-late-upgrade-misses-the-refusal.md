# An `upgrade` that looks late waits for its peers, and misses why they refused
Status: open

**Found by** `test_writes_that_no_replica_can_repeat_are_dropped_only_by_name`, in 3 of 25 runs. That test was then [eased](../eased-tests.md), and a model tester wrote the one below.

**How it shows.** One machine's `upgrade` refuses, and names the option that would let it go on. Another that is a few seconds slower waits until `--timeout`,
and says only that the first does not take part. Nothing is lost.

**Cause.** An `upgrade` that refuses stops its old replica. `WindDown::step` returns at the first replica that it cannot reach, before it looks for a reason to refuse.

**A fix to try.** Have the one that refuses tell its peers why before it leaves.

**Test.** `test_upgrades_that_look_late_refuse_as_the_first_did` in `tests/cluster/test_upgrade_unsaved.py`, a strict expected failure.
