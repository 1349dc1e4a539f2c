# A long outage still ends leases, and dates are late after a shorter one

Status: open

**Found by** the design of [the fix for outages](../outages-and-the-clocks.md).

**How it shows.** The time of day counts whatever an outage lasts beyond 270 s, so an NFS lease of 60 s ends in one of six minutes. After a shorter outage dates are late:
10 s after a freeze of 15 s, memcached kept an item for 13 s beyond its expiry date. A Redis lock of 20 s went to a rival after 18.2. That fades within a few minutes. After an outage of over 15 minutes, memcached stays late until its restart.

A planned stop counts too, even with no client. After one of 30 s, a model tester's Redis served a key 29 s past its expiry date, and a lock of 20 s lasted 18.2. 0.5.0 did neither, and no command drops the delay.

**Why no clock fixes it.** The first reading after an outage of ten minutes must be within a minute of the last, or the lease ends. It must also be within five of the true time, or Kerberos admits nobody.
Ganesha asks the same clock for both. In the same way, any reading that spares a lease is late for an expiry date.

**Test.** `Outages.ALeaseOutlastsTenMinutes`, an expected failure.
