# A long outage still ends leases, and dates are late after a shorter one

Status: open

**Found by** the design of [the fix for outages](../outages-and-the-clocks.md).

**How it shows.** The time of day counts whatever an outage lasts beyond 270 s, so an NFS lease of 60 s ends in one of six minutes. After a shorter outage with clients connected, dates are late:
10 s after a freeze of 15 s, memcached kept an item for 16 s beyond its expiry date. That fades by a second in every 100, or ends with `restart --set-clock`. After an outage of over 15 minutes, memcached stays late until its restart.

**What failed.** Catching up ten times as fast [ended locks early](catching-up-bent-the-clock-for-everyone.md).

**Why no clock fixes it.** The first reading after an outage of ten minutes must be within a minute of the last, or the lease ends. It must also be within five of the true time, or Kerberos admits nobody.
Ganesha asks the same clock for both. In the same way, any reading that spares a lease is late for an expiry date.

**Test.** `Outages.ALeaseOutlastsTenMinutes`, an expected failure.
