# A replica that missed a reload ignored its new peer, and nothing named it

Status: fixed

**Found by** a model tester, in 0.6.0.

**How it showed.** After c was replaced, b still dialled the old address. `status` blamed c's disk, and after a's crash it advised `trust`, though a reload of b was the whole cure. It showed in 3 of 3 runs.

**Cause.** A replica knew its peers' addresses only from its file, and reported them to nobody.

**Fix.** b follows the group's [seats](../seats.md), so the group survives that crash. Each replica tells the primary what its file lists, and `status` names one whose file is old.

**Tests.** `tests/cluster/test_seats.py`.
