# "Protected" while the backups could not reach each other

Status: fixed

**Found by** an independent model tester.

**How it showed.** With the link between the backups cut, `status` exited with 0. After the primary's crash nobody was
elected.

**Cause.** Readiness looked at a backup's links to the primary and the gateways only.

**Fix.** The primary says whether it works with both backups. If so, a backup that lacks either link to the other is
not ready. Requiring the link always would call a sound backup unready whenever the other is down.

**Test.** `test_backups_that_cannot_reach_each_other_protect_nothing` in `tests/cluster/test_bad_paths.py`, which
fails on 0.3.0.

**Cost.** One more field in the link protocol.
