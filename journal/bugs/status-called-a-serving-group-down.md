# `status` called a serving group down

Status: fixed

**Found by** a model tester.

**How it showed.** The operator's machine could not reach the primary. `status` and `doctor` exited with 3, and `trust` offered to go on.

**Cause.** A primary was known only by its own answer.

**Fix.** If both backups are ready and follow it, the group is degraded, and `status` says why. `trust` refuses if any replica follows a leader.

**Test.** `test_a_group_is_not_down_because_this_machine_cannot_reach_its_primary` in `tests/cluster/test_operations_overlap.py`.

**Cost.** None.
