# After an outage, the server's two clocks disagree

Status: open

**Found by** two model testers. After a power loss of 65 s, an NFS client's lease had expired with no grace period, and a rival got her lock. Redis's `timeout` closes live clients in the same way.
And after a freeze of 15 s, memcached served every item with an absolute expiry date for 15 s too long, until its restart.

**Cause.** Monotonic time stands in an outage, and the time of day leaps over it. Ganesha and Redis time their clients by the time of day. memcached takes the date to be its start plus monotonic time.
Waits until a time of day become monotonic deadlines, and so end late by the outage.

**To try.** Hold both clocks, and let both catch up gently. Running fast shortens leases, and Kerberos allows five minutes. The host's files are checked again when the two clocks part, which then needs another sign.

**Test.** `test_known_wrong_answers.py::test_both_of_the_servers_clocks_tell_the_same_of_an_outage`, an expected failure.
