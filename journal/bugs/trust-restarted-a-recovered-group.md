# `trust` ended every connection of a group that had recovered

Status: fixed

**Found by** a model tester.

**How it showed.** The third machine finished booting while the question waited, and a client's session resumed. The operator answered, and the server was restarted.

**Cause.** The command looked for a primary only before it asked. The replicas ignored the request without saying so.

**Fix.** Before the question and after it, the replicas must stay as they are for a second, and for seven if none asks for `trust`. So a failover is not
taken for a stall. A replica that follows a leader counts as proof of one. The first replica to be told refuses if it has a leader, or if another `trust` has come
first. Gateways are no longer told: they forget when they learn of the new age.

The opposite mistake was there too. Only a replica that had been told, and had not restarted since, reset the connections. Now any leader does whose last entry with content
is of an earlier age. The first try looked at the very last entry, which the election has just added, and a model tester showed that it had no effect
(`test_connections_end_though_it_was_cut_short_and_the_replica_restarted`).

**Tests.** `test_it_leaves_a_group_alone_that_has_recovered_since_it_asked` and `test_of_two_at_once_only_one_acts` in `tests/cluster/test_trust.py`.

**Cost.** `trust` takes one to two seconds longer, and as much again if it asks.
