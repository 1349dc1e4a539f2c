# A long computation counts as its clients' idle time

Status: open for a loop's first run, and for generated code. From its second run on, [counting points](../counting-points.md) let the clocks advance

**Found by** a model tester. 0.5.0 has it too.

**How it shows.** PostgreSQL, with `idle_in_transaction_session_timeout = 1s`, ends a session 0.1 s after its statement of 3 s. Busy sessions beside it end too.
A Redis lock of 1 s that follows a long `SORT` in a pipeline can go to a rival at once.

**Cause.** The clocks stand within an entry. So what the server dates after a computation counts from before it, and the next entry adds the time.

**What failed.** 953b7c92 held the time of day through a computation, as through an outage. All four sessions still ended, since the first second or two still count. And the date was 4 s late, with no fault.
Putting off the timers that such an entry set would not do, by reasoning: PostgreSQL and Redis compare dates of their own.

`status` names the longest entry, so that an operator can choose timeouts above it.

**To try.** End the entry at the first call after the computation. The primary would have to log that point, and a replica that had passed it would have to replay.

**Test.** `Outages.ALeaseThatFollowsAComputationCountsFromItsEnd`, an expected failure.
