# `status` advised `trust` while the group served

Status: fixed

**Found by** an independent model tester.

**How it showed.** A backup was cut off from its peers, but not from the gateway. Its row advised accepting a loss
that had not happened.

**Cause.** Each replica words its advice from its own view, and `status` printed it as it was.

**Fix.** `status` sees all three, and drops that advice while there is a primary or the disks' ids differ.

**Test.** `test_status_does_not_advise_trust_while_the_group_serves` in `tests/cluster/test_bad_paths.py`, which fails
on 0.3.0.

**Cost.** None.
