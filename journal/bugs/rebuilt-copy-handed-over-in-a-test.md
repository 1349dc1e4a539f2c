# The servers' shared test failed now and then, when the rebuilt copy handed over

Status: fixed

**Found by** a full run of the tests, and by an independent model tester in 3 of 12 copies run side by side.

**How it showed.** `run_ordeal` crashes the primary onto a rebuilt replica, and requires that one to lead. With
Node.js it won the election and at once handed over: "its copy of the server fell behind". No session was lost.

**Wrong guess: a restored server is slower.** Over 8 s of the test's load, in two runs each of 0.3.0 and of the
present code, the rebuilt copy used the same processor time as its peers, within 6%, and took the same number of
page faults, within 4%. Huge pages were suspected too, and made no difference.

**Cause.** The load keeps the server busy, so a rebuilt copy gains on the log only slowly, and `ready` comes at
the first moment that it is under 500 ms behind. In 24 runs it was usually 240 to 490 ms behind at that moment. The
other backup is cut off for only a few requests. If it has run further by the end of the election, the winner hands
over to it, as documented, and clients wait less. So `ready` was true, and the test forbade something that is right.

The failure itself did not recur in those 24 runs, and the one lag of 2.6 s that was reported is not explained.
A [backup that cannot keep up](slow-backup-never-catches-up.md) would show it.

**Fix.** The test drains the other backup, so the rebuilt copy cannot hand over and must serve. It now also requires
that copy to lead after the last check of the sessions, which the old test did not.

**Cost.** None.
