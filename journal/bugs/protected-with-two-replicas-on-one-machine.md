# `status` said "protected" with two replicas on one machine

Status: fixed

**Found by** a model tester, who replaced a dead replica on a machine that already held the group.

**How it showed.** Every reload succeeded, and `status` exited with 0. That machine's crash then stalled the group.

**Cause.** Only `doctor` compared addresses, and only for a warning.

**Fix.** The group is "degraded". Each replica also reports which of the group's addresses are its own machine's, so a host with two addresses does not pass for two.
[The journal](../protected.md#what-is-one-machine) says why it is not the boot id.

**Test.** `test_two_replicas_on_one_machine_protect_nothing` in `tests/cluster/test_protection.py`.
