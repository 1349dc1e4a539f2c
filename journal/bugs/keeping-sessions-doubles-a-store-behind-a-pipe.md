# `restart --keep-sessions` doubles a store that sessions reach through a pipe

Status: open

**Found by** a model tester, in [the fix for two stores](keep-sessions-ran-two-stores.md), whose account admits it. 0.7.0 has it too.

**How it shows.** A server forks for each client. Its sessions draw tickets from one helper process, through a socket pair that they inherit. The command exits with 0. An old and a new session are then given the same tickets: 1, 2, 2, 3, 3.

**Cause.** `check_that_it_may_be_doubled` in `runtime/process/succession.cc` looks for listeners, shared memory and nameless files. It passes over pipes, since smbd and sshd have them too.

**A fix to try.** Refuse if a process that is no session has written to a `data` folder after reading what a session sent it. Or refuse all but known servers unless the operator vouches for it.

**Test.** `test_old_and_new_sessions_have_one_store_behind_their_socket_pair`, an expected failure.
