# The audit flagged promise 5 in a window that was meant to be empty

Status: fixed, in the audit

**Found by** one audit of PostgreSQL, at a load average of 79. A wiped replica and a whole one served while the third was down.

**Cause.** The product was right: those two may serve on the gateways' word. A scene that cannot tell whether a majority lives says so
with an outage of 0 s. But that took two readings of the clock around `sleep(0)`, and whatever was served between them was flagged. With ten busy
programs on four cores, one such gap in a hundred passed 6.7 ms, and the longest was 11 ms.

The first run's record was not kept, so this is the cause that fits it, not one read from it. A wrong guess was that the backup in
`leave_stale_and_empty_disks` had not fallen behind.

**Fix.** An outage of 0 s ends at the reading with which it begins.

**Test.** By hand. With `sleep(0)` stretched to 80 ms, four of four `crash_during_rebuild` faults were flagged before, and none after.

**Cost.** None.
