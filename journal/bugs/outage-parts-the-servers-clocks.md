# After an outage, the server's two clocks disagreed

Status: fixed

**Found by** two model testers.

**How it showed.** After a power loss of 65 s, an NFS client's lease had expired with no grace period, and a rival got her lock. Redis's `timeout` closed live clients in the same way, and smbd those amid a lease break.
After a freeze of 15 s, memcached served every item with an absolute expiry date for 15 s too long, until its restart.

**Cause.** Monotonic time stood in an outage, and the time of day leapt over it. Ganesha, Samba and Redis time their clients by the time of day. memcached takes the date to be its start plus monotonic time.

**Fix.** Both stand, and both then run 1% fast. [The design](../outages-and-the-clocks.md) has the options and the exceptions.

**Since then** [only NFS's time of day stands](../true-dates.md), because [dates were late, and a long outage still ended leases](long-outage-ends-leases.md).

**Tests.** `Outages.*` in `tests/replica/group_clock_test.cc`, and `test_outages.py::test_both_of_the_servers_clocks_tell_the_same_of_an_outage`.

**Cost.** For a hundred times the outage's length the time of day is late.
