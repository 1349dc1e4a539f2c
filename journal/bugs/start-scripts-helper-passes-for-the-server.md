# A start script's helper passes for a server that has gone into the background

Status: open

**Found by** a model tester, by reading. 0.7.0 has it.

**How it shows.** A script starts a helper in the background, and then `redis-server --daemonize yes`. When the helper later exits with 1, the log says that the server did. Redis is stopped, and its connections end.
If instead Redis dies while the helper lives, it is not started again, and the group stays down.

**Cause.** `find_successor` in `runtime/process/roles.cc` takes the oldest orphan that may serve. Before any client has been accepted, `may_serve` holds for one with no listener, even beside an orphan that has one.

**A fix to try.** Prefer an orphan whose family holds a published listener, and choose again when one first listens. `new_first_process` in `runtime/process/succession.cc` already goes by listeners.

**Test.** `Lifetime.AServerInTheBackgroundOutlivesAHelperOfItsStartScript`, an expected failure.
