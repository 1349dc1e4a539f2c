# A rejoin on ordinary disks holds up uploads

Status: fixed in part

**Found by** a model tester, with `bench/breakdown lab ordinary` at 9d61501a.

**How it showed.** Under the hot load, with disks that take 2.2 times the input, a replica crashed and returned. Uploaders waited for 382 to 1,205 ms, where 150 is the target. The primary handed over in two of five rejoins, and a copy of 4 GiB ran at 55 MB/s. Nothing was lost or wrong.

**Causes and fixes.** [The journal](../what-commits-leave.md) has them, and [a later page](../head-start.md) has the rejoin as it is now.

**Left.**

- On narrow disks, uploaders still fall behind while a copy runs. [The audit's](../audits.md#the-audit-of-070) parts `ordinary` and `narrow` had missed promise 4 in rebuilds, with 1,644 and 2,686 ms.
  With [turns on the disk](../disk-turns.md), two of `ordinary`'s faults cost 544 ms. At full size on throttled disks, a rejoin cost 31.
- [Linux's own write-back](../disk-turns.md#what-stands-in-the-way) takes no turns, and can hold up the log for seconds.

**Tests.** `tests/cluster/test_ordinary_rejoin.py` is the expected failure, at a quarter of the size. It covers the first of these.
