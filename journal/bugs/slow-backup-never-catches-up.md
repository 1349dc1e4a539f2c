# A backup that is too slow never catches up, and slows the server

Status: open

**Found by** the project's own earlier tests; an independent model tester measured it, and found the slowing.

**How it shows.** A backup at 0.85 of the speed was ready in none of 115 readings under a busy Redis. While any backup
lags by 50 ms, a request that needs several entries takes twice as long, where the manual allows a quarter more.

**Cause.** `Headroom` gives a backup only a sixteenth of the time under overload, and gives up for 70 s in 90. Apart
from it, `Primary::wanted_at` rests a busy server half the time, without those limits.

**Tried.** Its [log is bounded](slow-backups-log-grew-without-bound.md) now. Nothing else yet. A backup below three
quarters of the speed cannot catch up without slowing clients, and `status` should say so.

**Test.** `test_status_says_when_a_backup_cannot_keep_up` in `tests/cluster/test_known_issues.py`, an expected
failure. The slowing has no test, since only a ratio of timings shows it.
