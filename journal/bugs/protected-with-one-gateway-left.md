# `status` says "protected" with one gateway left

Status: fixed

**Found by** a model tester, who followed the manual with the package under three systemds.

**How it showed.** With two of three gateways stopped, `status` and `doctor` said that the group would survive a crash, and `drain` that the last gateway's machine could be stopped.
Cutting its power stalled the clients. With only one stopped, they waited 0.22 s at most. 0.5.0's `status` and `doctor` do the same.

**Cause.** `consult_gateways` skips unreachable gateways, and `drain` asks none.

**Fix.** `status` says "degraded" if the gateways that carry the group are all on one machine, and `drain` refuses that machine. A group with a single gateway keeps its exit codes,
and its first line names the exception. `status`, `drain` and `roll` now share [one judgement](../protected.md).

**Test.** `test_a_gateway_beside_a_replica_is_needed_once_it_is_the_last` in `tests/cluster/test_protection.py`.
