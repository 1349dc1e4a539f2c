# `restart --keep-sessions` gave the ports to a server that had died

Status: fixed

**Found by** a model tester.

**How it showed.** The new server failed half a second after it listened, but one client had connected. The command succeeded, and new clients hung. When that client left, the whole server was stopped, with all old sessions.

**Cause.** Any process that had inherited the listener counted as listening, and the oldest one left became the server's first process.

**Fix.** The attempt is undone as soon as the new server's first process, or one that listened, fails. It is also undone if one that has accepted a client ends at all. Sessions do not count as listening, and each address family is checked.
A server that has gone into the background is found by its listener, and not by its age.

**Test.** `tests/process/succession_test.cc`.

**Cost.** None.
