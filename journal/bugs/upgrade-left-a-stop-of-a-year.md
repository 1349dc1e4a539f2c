# After going back to 0.3.0, a crashed server was not started again
Status: fixed

**Found by** an independent model tester, in the new upgrade from 0.3.0.

**How it showed.** The server ignored its signal, the upgrade gave up, and the operator went back. When the first process crashed later, its helper was neither signalled nor killed,
and the group stayed down.

**Cause.** The upgrade's stop had a time of one year, so that 0.3.0 would kill nothing. It stayed in that release's state.

**Fix.** The time is the command's `--timeout`, and each run renews it. A run that gives up on the server sets it to `stop_timeout`. Both use a stop with SIGCONT, which every stop sends
anyway. A run that is interrupted cannot, so the manual's way back then includes a `restart`; without it the stop lasts `--timeout`.

**Test.** `test_going_back_leaves_no_stop_that_keeps_a_crashed_server_down` in `tests/cluster/test_upgrade_servers.py`.

**Cost.** None.
