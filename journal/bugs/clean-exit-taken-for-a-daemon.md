# A server that exited with 0 was not started again while a child lived
Status: fixed

**Found by** an independent model tester.

**How it showed.** `sshd -D` got SIGTERM and exited with 0 while one user had a session. Nothing listened until that session ended.

**Cause.** Any exit with 0 was taken for a move into the background, and the oldest orphan became the server.

**Fix.** An orphan stands for the server only if a listener is open, or it was born after the last one closed. The tester suggested "or none
ever was open". That would stop, at every start, a daemon whose script first runs a temporary server, as database start scripts do.

**Tests.** `test_a_child_that_does_not_listen_is_not_taken_for_the_server` and
`test_a_server_may_go_into_the_background_after_its_script_has_listened` in `tests/cluster/test_stopping.py`.

**Cost.** A change of what a server sees, and of the runtime's state.
