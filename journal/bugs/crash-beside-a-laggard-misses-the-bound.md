# A crash beside a backup that is far behind misses 1.5 s

Status: open

**Found by** the project's own earlier tests.

**Cause.** Nothing commits until the laggard holds the whole log. Audits have also missed the bound under the hot
load, with nodes 100 ms apart, for clients without timestamps after an outage, when one client or a cold disk holds up
the server, and with 128 groups in one cell.

**Tried.** Nothing yet, and those audits have not been repeated. A laggard could store the newest entries first.

**Test.** `test_a_crash_beside_a_backup_that_is_far_behind_keeps_the_bound` in `tests/cluster/test_known_issues.py`,
an expected failure. The other misses have no test, since none of them fails every time.
