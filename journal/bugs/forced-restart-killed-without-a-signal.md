# `restart --force` killed a server that it had never signalled

Status: fixed

**Found by** a review, and then reproduced.

**How it showed.** The server had refused a stop. A `restart --force` within `stop_timeout` of that waited, and killed it unsaved.

**Cause.** A request joins a stop that is under way, and the command could not tell that it had.

**Fix.** The primary's reply says when the last signal was sent. If that has not moved when the time is up, the command
signals, and waits again.

**Test.** `test_a_forced_restart_kills_nothing_that_it_has_not_signalled` in `tests/cluster/test_stopping.py`.

**Cost.** Such a command takes twice `stop_timeout` to kill.
