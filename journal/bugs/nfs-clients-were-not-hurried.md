# Clients over IPv6, or in a crowd, got an NFS server restarted after a short outage

Status: fixed

**Found by** a model tester, with outages of 240 and 250 s that took the gateway along.

**How it showed.** The server was restarted about 30 s after the outage had ended, and all its clients were reset.

**Cause.** The clock waits for clients whose TCP has backed off, and the primary [hurries them with ICMP](back-off-counts-towards-a-restart.md). It sent "host unreachable", whose IPv6 form Linux does not heed.
And it queued the reports under the limit for echo replies, so only 62 clients were told every 600 ms.

**Fix.** It sends "network unreachable", which Linux heeds in both families, under the limit for resets, which holds about 15,000 clients' reports. Without Kerberos, the wait no longer brings a restart at all.

**Test.** `Stall.AWholeCrowdIsHurriedAtOnceWithReportsThatLinuxHeeds`, in both families.

**Cost.** A burst of 1 KB for each waiting client, after an outage of minutes.
