# A rejoin on ordinary disks holds up uploads

Status: fixed in part

**Found by** a model tester, with `bench/breakdown lab ordinary` at 9d61501a.

**How it showed.** Under the hot load, with disks that take 2.2 times the input, a replica crashed and returned. Uploaders waited for 382 to 1,205 ms, where 150 is the target. The primary handed over in two of five rejoins, and a copy of 4 GiB ran at 55 MB/s. Nothing was lost or wrong.

**Causes and fixes.** [The journal](../what-commits-leave.md) has them, and [a later page](../head-start.md) has the rejoin as it is now.

**Left.**

- With the machines 2 ms apart as well, uploaders can still wait for 200 to 300 ms. A growing log waits three times in each write, each time behind a step of the checkpoint.
- **On a disk that has a budget of bytes for each slice of time,** they waited for up to 4.3 s in a rejoin, and 2.9 s in a plain checkpoint. The volume gives way only to a write of the log that is late, and there none is until the budget is spent.
  The log now [has the next budget first](../throttled-disks.md), which took a lab's 1,398 ms to 472. The stalls remain, and `bench/table peak-throttled` shows them.
  So do [the audit's](../audits.md#the-audit-of-070) parts `ordinary` and `narrow`, which miss promise 4 in rebuilds, with 1,644 and 2,686 ms.

**Tests.** `tests/cluster/test_ordinary_rejoin.py` is the expected failure, at a quarter of the size. It covers the first of these.
