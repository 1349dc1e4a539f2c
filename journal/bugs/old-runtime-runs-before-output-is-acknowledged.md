# Under the runtime of 0.6.0, a server runs after an outage before its output is acknowledged

Status: open until the server's next `restart`

**Found by** the design of [true dates](../true-dates.md#sambas-lease-breaks).

**How it shows.** A group has been rolled from 0.6.0, and its server still has that runtime. An outage loses the server's last output, and the same client sends a request meanwhile.
The server then wakes for that request, and finds that its output has gone unacknowledged for the whole outage. If that output was a lease break, and over 6 s have passed, smbd ends the session.

**Cause.** After an outage the primary begins no round until clients have acknowledged. But the last round may have time left, and only the new runtime can be told to end it.

| Option | Verdict |
|---|---|
| Give the old runtime its leap of the date only once clients have acknowledged | Built in 8406e653, and it failed: see below |
| Keep the request out of the log until then | Not built. After a stall a connection sends nothing until its input has been committed, so the output could not be sent again |
| End the round with one of no length, or of a negative length | The old runtime raises either to zero, which reveals all input. One nanosecond still reveals one connection's |
| Hold the date as 0.6.0 did | That is the bug which true dates cured. An operator can still choose it with `hold_clock` |

**The attempt.** Each row ran three times with each build, on a rolled group whose replicas were frozen for 10 s, with a client 50 ms away. All three runs agreed.

| Trial | Without it | With it |
|---|---|---|
| The time that has passed for the server when it finds its output unacknowledged | 11 s | 1 s, which smbd would bear |
| Redis grants a lock of 5 s to a request that queued in the outage. A rival asks 1.5 s later | Refused | **Granted too** |

The lock was dated before the leap, and so expired with it. That is worse than a session that ends, since nobody is told.

**Test.** `test_a_server_under_the_runtime_of_0_6_0_waits_for_that_too` in `tests/cluster/test_true_dates.py`, an expected failure.
