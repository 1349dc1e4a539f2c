# Bringing back the disks that had the lost entry did not help

Status: fixed

**Found by** an independent model tester, who followed the advice of [the new stall](two-old-disks-lost-a-write.md).

**How it showed.** Two replicas booted on the wrong disks, and the group rightly stopped. With the true disks back it
stayed stopped, and `trust` then dropped the write.

**Cause.** The third replica had followed the wrong history into a later epoch. Its log ended last, so it set the
others' floor, and won under `trust`.

**Fix.** A replica that knows its log to have lost an entry testifies to nothing. The others then recover with the
gateways, in a new era, and replace its log, which ends its doubt.

**Test.** `test_the_true_disks_end_the_stall_with_the_write` in `tests/cluster/test_witnesses.py`.

**Cost.** None.
