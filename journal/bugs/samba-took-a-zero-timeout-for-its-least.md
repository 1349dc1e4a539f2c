# Rolling the only gateway ended SMB sessions amid a lease break

Status: fixed

**Found by** a model tester.

**How it showed.** While the only gateway was away for 3 s, smbd closed the sessions to which it had just sent a lease break. Their cached writes were lost.

**Cause.** By the tester's account, smbd gives a client six times `tcpi_rto` to acknowledge a break, by the time of day. The runtime reported zero, which gave 1.2 s.

**Fix.** It reports 1 s, as Linux does before it has timed a round trip. Six such rolls then ended none of 32 sessions.

**Longer stalls** were left, until [the time of day stood in them too](outage-parts-the-servers-clocks.md). Now that it is true again, the server is not run after an outage
until clients have acknowledged its output. [The design](../true-dates.md#sambas-lease-breaks) has the options and the trials.

**Tests.** `Outbound.ASocketStartsWithATimeoutOfOneSecond`, beside Linux. `Settling.*`, and `test_true_dates.py::test_after_an_outage_output_is_acknowledged_before_the_server_runs`.

**Cost.** smbd takes 6 s to give up on a dead holder of a lease.
