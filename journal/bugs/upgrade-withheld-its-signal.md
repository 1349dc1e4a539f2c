# `upgrade` withheld the stop signal because of a `restart` long past
Status: fixed

**Found by** an independent model tester. It came with [the fix for a second signal](upgrade-run-again-signalled-twice.md).

**How it showed.** A server under 0.3.0 had once refused a `restart`. `upgrade --kill` said that it had had its signal, waited, and killed it unsaved.

**Cause.** Any stop in the old `status` passed for the upgrade's own, and that field never clears while the server lives.

**Fix.** A stop of which the upgrade has no record is given `stop_timeout`, and then the signal is sent. No run kills a server that can take a signal before it has itself sent one and
waited a whole `stop_timeout`.

**Tests.** `test_a_stop_that_the_server_once_refused_is_asked_for_again` and `test_a_signal_is_repeated_only_on_request` in `tests/cluster/test_upgrade_servers.py`.

**Cost.** Such an upgrade takes `stop_timeout` longer.
