# An upgrade that gave up could leave an hour's stop behind

Status: fixed

**Found by** a test, at a load average of 143.

**How it showed.** The server ignored its signal, `upgrade` gave up, and the operator went back to the old release. When the server
later crashed and left a child behind, it was not started again.

**Cause.** The primary's upgrade shortens its stop before it gives up, which takes a log entry. The other two gave up a second after
their own timers, and if the primary's was later than that, it had no majority left.

**Fix.** A backup's upgrade that gives up keeps its old replica running until the primary's has gone, for at most 30 s. The primary's
also no longer spends up to 5 s watching for a request that has already been taken.

**Test.** `test_going_back_leaves_no_stop_that_keeps_a_crashed_server_down` in `tests/cluster/test_upgrade_servers.py` now pauses the
primary's upgrade for 6 s.

**Cost.** An error takes 3 s to come instead of 1, and 30 s if it is one machine's alone.
