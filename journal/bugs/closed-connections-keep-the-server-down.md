# The unread output of closed connections kept a restarted server down

Status: fixed

**Found by** an independent model tester, as a variant of [clients that never read](clients-that-never-read-get-the-server-killed.md).

**How it showed.** On machines of 640 MiB, 12,000 clients each asked for 30 KiB and never read. The server wrote it and closed. That output used up its memory, and after a restart it could not load.

**Cause.** Beyond the budget each connection may hold a small buffer, and nothing bounded how many did.

**Fix.** New SYNs are dropped while the buffers hold half the memory limit. Linux would reset the closed connections instead, which loses output that the server was told had been taken.

**Test.** `Limits.NoMoreClientsGetInWhileClosedConnectionsTakeAllTheRoom`.

**Cost.** Newcomers wait until those clients read or time out, which for closed connections takes up to 6 minutes.
