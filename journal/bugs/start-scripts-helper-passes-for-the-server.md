# A start script's helper passes for a server that has gone into the background

Status: fixed

**Found by** a model tester, by reading. 0.7.0 has it.

**How it showed.** A script starts a helper in the background, and then `redis-server --daemonize yes`. When the helper later exits with 1, the log says that the server did. Redis is stopped, and its connections end.
If instead Redis dies while the helper lives, it is not started again, and the group stays down.

**Cause.** `find_successor` in `runtime/process/roles.cc` takes the oldest orphan that may serve. Before any client has been accepted, `may_serve` holds for one with no listener, even beside an orphan that has one.

**Fix.** An orphan whose family listens goes first, and the choice is made again whenever something begins to listen, until the first client. A helper that fails before the server listens is still taken for it.

**Test.** `Lifetime.AServerInTheBackgroundOutlivesAHelperOfItsStartScript`.

**Cost.** None.
