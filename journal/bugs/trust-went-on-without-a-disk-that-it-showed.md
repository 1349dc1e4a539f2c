# `trust` went on without a disk that it had shown as trusted

Status: fixed

**Found by** a model tester.

**How it showed.** `trust` showed b and c as trusted. c rebooted while the question waited, or could not reach its peers. a and b went on from b's older
log, and then overwrote c. Twenty confirmed files were lost.

**Cause.** The request carried nothing of what was shown. Each replica took its floor from the peers that it had just then, and any two that were told were a majority.

**Fix.** The command shows where each log ends, and gives every replica the latest end as its floor. It surveys again after the answer, and does nothing
if anything differs. The replica with the latest log is told last. The new age spreads by itself, and can make replicas count that were not told, so
in any other order an interrupted command could leave two that have neither that log nor its floor.

Replicas of 0.5.0 take no floor. The command goes on with them only where they cannot choose: with two replicas, or one disk. Otherwise it asks that they be
restarted with this release.

**Rejected without a try.** A second survey alone. It misses the cut between replicas, and a crash just after it.

**Tests.** `NodeLostLogs.TrustWaitsForTheLatestLogThatTheOperatorSaw`, and `test_it_goes_on_without_no_disk_that_it_showed` in `tests/cluster/test_trust.py`.

**Cost.** If that disk is lost just then, `trust` must be run again.
