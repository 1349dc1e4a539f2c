# Two `restart` commands at once ended the server's save
Status: fixed

**Found by** an independent model tester.

**How it showed.** The server needed 3 s to save, and left at once on a second SIGTERM. After two commands it had 0 of 20 answered notes,
and both exited with 0.

**Cause.** Each command repeats its request under an id of its own. The primary and the runtime remembered only the last id, so two commands
took turns, and each turn was a new signal.

**Fix.** The stop is the server's state, in the runtime, so it holds through a failover. A request joins it, and signals only if the signal
differs or its `stop_timeout` has passed since the last one. That is measured with the new request's timeout, so an operator who raises it and
runs the command again sends nothing. The ids that joined are kept too: by time alone, the later command would have signalled as soon as the
earlier one's time ran out. Never repeating a signal was no option, since Redis refuses to stop while it cannot save, and must be asked again.
A stop that began with the first process's own exit is joined in the same way.

**Tests.** `test_restarts_at_once_share_one_signal` and `test_a_restart_after_the_time_is_up_signals_again` in `tests/cluster/test_stopping.py`.

**Cost.** A change of the runtime's state.
