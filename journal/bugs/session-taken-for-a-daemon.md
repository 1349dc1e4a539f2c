# A forking server that exited with 0 was not started again
Status: fixed

**Found by** an independent model tester.

**How it showed.** Python's `ForkingTCPServer` exited while a client was connected. New clients were never answered, under "protected".

**Cause.** After [an earlier fix](clean-exit-taken-for-a-daemon.md), any orphan stood for the server while any listener was open. These
sessions inherit the listener, and never close it.

**Fix.** An orphan must itself, or through a descendant, be able to serve. A process that holds a client and has accepted none is a session.
A fork that is older than the last accepted client, and has neither accepted nor run another program, is a helper.

**Test.** `test_a_fork_that_merely_inherited_the_listener_is_not_taken_for_the_server` in `tests/cluster/test_stopping.py`.

**Cost.** A server that forks into the background only after it has taken clients, and keeps them, looks like a session and is restarted.
