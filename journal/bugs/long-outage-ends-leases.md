# A long outage ended NFS's leases, and dates were late after a shorter one

Status: fixed

**Found by** the design of [the fix for outages](../outages-and-the-clocks.md).

**How it showed.** In 0.6.0 the time of day counts whatever an outage lasts beyond 270 s, so an NFS lease of 60 s ends in one of six minutes. After a shorter outage with clients connected, dates are late:
10 s after a freeze of 15 s, memcached kept an item for 16 s beyond its expiry date. That fades by a second in every 100, or ends with `restart --set-clock`. After an outage of over 15 minutes, memcached stays late until its restart.

**What failed.** Catching up ten times as fast [ended locks early](catching-up-bent-the-clock-for-everyone.md).

**Why no clock fixes it.** The first reading after an outage of ten minutes must be within a minute of the last, or the lease ends. It must also be within five of the true time, or Kerberos admits nobody.
Ganesha asks the same clock for both. In the same way, any reading that spares a lease is late for an expiry date.

**Fix.** The date is true for all but NFS, whose server is restarted after an outage that the hold cannot cover. Its clients then reclaim their locks. [The design](../true-dates.md) has the options.

**Tests.** `TrueDates.*` and `RestartAfterOutage.*` in `tests/replica/group_clock_test.cc`, and `test_true_dates.py`.

**Cost.** Other servers' timeouts that go by the time of day count an outage. NFS's connections end after one of over 270 s, and new opens wait for the grace period.
