# The replay after a power loss expired the server's sessions
Status: fixed

**Found by** an independent model tester.

**How it showed.** Two replicas came back and replayed 7 s of work. The server's monotonic clock leapt by 5 to 7 s, and it dropped a session whose client had never been silent.

**Cause.** The clock ran from the election, not from when the primary served.

**Fix.** It runs only while the primary serves. That also covers the wait for a gateway's lease, and for the operator in a dispute.

**Test.** `GroupClock.MonotonicTimeStandsStillUntilThePrimaryServes`.

**Cost.** None.
