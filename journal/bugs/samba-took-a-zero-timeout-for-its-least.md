# Rolling the only gateway ended SMB sessions amid a lease break

Status: fixed

**Found by** a model tester.

**How it showed.** While the only gateway was away for 3 s, smbd closed the sessions to which it had just sent a lease break. Their cached writes were lost.

**Cause.** By the tester's account, smbd gives a client six times `tcpi_rto` to acknowledge a break, by the time of day. The runtime reported zero, which gave 1.2 s.

**Fix.** It reports 1 s, as Linux does before it has timed a round trip. Six such rolls then ended none of 32 sessions.

**Longer stalls** were left, until [the time of day stood in them too](outage-parts-the-servers-clocks.md).

**Test.** `Outbound.ASocketStartsWithATimeoutOfOneSecond`, beside Linux.

**Cost.** smbd takes 6 s to give up on a dead holder of a lease.
