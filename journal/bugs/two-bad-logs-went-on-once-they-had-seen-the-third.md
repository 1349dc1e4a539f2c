# Two bad logs went on without a command's write, once they had seen the third

Status: fixed

**Found by** a review of [the earlier fix](two-bad-logs-outvoted-the-third.md), as a lead. An independent model tester then showed it.

**How it showed.** `exec` confirmed a write while the gateway was cut off. One disk was emptied and one damaged, and those two
waited. The third started, and crashed before they had copied its log. They served the older content, and the third
dropped the write when it returned.

**Cause.** A log stopped being `incomplete` as soon as it had a floor. With the third away that floor was out of reach, so
the gateways' word lowered it. Three relatives had the same root: a restart of either replica replaced the floor; a
second lost log took the first one's *end* as its floor; and three lost logs went on together.

**Fix.** The promise stores that a floor is borrowed, until the log reaches it. Such a log is not whole, and goes on with
the gateways only beside one that is. [The options](../restart-rule.md#4-a-floor-that-the-gateways-cannot-replace).

**Test.** `NodeLostLogs.*` in `tests/log/node_test.cc`, of which five failed before. The simulator now ends one seed in twenty
with two lost logs, and checks every stamp against the last reply to a job: seeds 340 and 403 of the first 600 failed. It
found nothing while the job's entry was small enough to pass the narrow path. `LOST_LOGS` in `models/restart.pml`.

**Cost.** If all three logs are empty or damaged, the group always waits for `trust`. The flag shares a stored number with
`incomplete`, so earlier logs read as they are.

**Offline exports.** Two readers of the fix noticed that `export --state` refused an incomplete log, but took one with a borrowed floor that it had not
reached, which lacks entries just as much. It now refuses both. That was read, not reproduced, and has no test of its own.
