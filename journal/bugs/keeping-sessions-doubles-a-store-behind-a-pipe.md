# `restart --keep-sessions` doubles a store that sessions reach through a pipe

Status: fixed

**Found by** a model tester, in [the fix for two stores](keep-sessions-ran-two-stores.md), whose account admits it. 0.7.0 has it too.

**How it showed.** A server forks for each client. Its sessions draw tickets from one helper process, through a socket pair that they inherit. The command exits with 0. An old and a new session are then given the same tickets: 1, 2, 2, 3, 3.

**Cause.** `check_that_it_may_be_doubled` in `runtime/process/succession.cc` looks for listeners, shared memory and nameless files. It passes over pipes, since smbd and sshd have them too.

**Fix.** The command is refused once a session that has read from its client has heard, through a pipe or a connected socket, from a process that no client started. sshd's sessions hear from their parent only before that, and smbd's only by datagrams. [A store that never answers](keeping-sessions-doubles-a-silent-store.md) still passes.

**Test.** `test_old_and_new_sessions_have_one_store_behind_their_socket_pair`, and `IsNotForSessionsThatHearFromAHelperThroughAPipe`.

**Cost.** A server whose parent only sends its sessions notices in that way is refused too.
