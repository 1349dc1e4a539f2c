# An NFS server is restarted after an outage of under 270 s

Status: open under Kerberos

**Found by** a model tester, with a server on port 2049 and default settings.

**How it shows.** One outage of 240 s takes the gateway along, and a client sends a request during it. The server is restarted 32 s after the outage has ended, so its connections end.
An idle client keeps its connection, and so does any if the gateway stays. 0.6.0 kept the connection, but let the clock leap by 73 s.

**Cause.** The clock also waits for a client whose TCP has backed off, for up to 120 s. That wait overflows the hold of 270 s. Two outages within a few hours can do the same.

**Fix.** The back-off itself can be undone. Linux halves its timer for each ICMP "network unreachable" that quotes its oldest segment, as RFC 6069 allows. [We had rejected that](../client-timers.md), since a program with `IP_RECVERR` gets an error.
But here the alternative ends every connection. So the primary sends fifteen such reports to each client whose resend it awaits, and only if that wait might overflow the hold.

**Without Kerberos** a late clock harms nobody, since NFS's clients see only files' dates, which stay true. So on a host that has no `/etc/krb5.keytab`, any number of shorter outages are held, and only a single long one restarts the server.
`RestartAfterOutage.WithoutKerberosOnlyASingleLongOneBringsIt` tests that.

**Left, under Kerberos.** A client that ignores them or never gets them, and two outages that together pass 270 s. There are three ways out, and each breaks something. A leap can end a lease, and so give a lock to a rival in silence. A longer hold passes the five minutes that Kerberos allows.
A restart ends connections, but clients reclaim their locks, so we chose that. A hold of up to 295 s would move the edge without removing it.

**The attempt.** 2ff1b880 restarts the server only for a single outage of over 270 s, and holds any number of shorter ones. That is one line, and both expected failures then pass.
But after two outages of 200 s, an hour apart, the simulated clock was 361 s late, and stayed over 300 s late for 103 minutes. Kerberos refuses a clock that is so far out, so no client could authenticate for that long. We did not run that with Kerberos itself.
A restart costs one grace period. Making up the time faster only shortens the hours in which outages add up: two that follow each other closely must still be held whole, leapt over, or ended by a restart.

**Tests.** `test_an_nfs_clients_back_off_does_not_use_up_the_hold` in `tests/cluster/test_true_dates.py`. `RestartAfterOutage.NotForTheBackOffThatFollowsAShorterOne` and `NotForTwoShorterOnesWithinAnHour` are expected failures for what is left.
