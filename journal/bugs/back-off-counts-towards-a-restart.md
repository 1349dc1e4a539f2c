# An NFS server is restarted after an outage of under 270 s

Status: open

**Found by** a model tester, with a server on port 2049 and default settings.

**How it shows.** One outage of 240 s takes the gateway along, and a client sends a request during it. The server is restarted 32 s after the outage has ended, so its connections end.
An idle client keeps its connection, and so does any if the gateway stays. 0.6.0 kept the connection, but let the clock leap by 73 s.

**Cause.** The clock also waits for a client whose TCP has backed off, for up to 120 s. That wait overflows the hold of 270 s. Two outages within a few hours can do the same.

**Why it stays.** There are three ways out, and each breaks something. A leap can end a lease, and so give a lock to a rival in silence. A longer hold passes the five minutes that Kerberos allows.
A restart ends connections, but clients reclaim their locks, so we chose that. A hold of up to 295 s would move the edge without removing it.

**Test.** `RestartAfterOutage.NotForTheBackOffThatFollowsAShorterOne`, an expected failure.
