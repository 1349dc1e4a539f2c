# Output fell back to a gateway that could not reach the client
Status: fixed

**Found by** an independent model tester.

**How it showed.** A client's gateway was stopped for 10 s, and the other had no path to it. Its keepalive probes went there, and it was reset. With three gateways, a
subscriber got nothing although one of the remaining two would have done.

**Cause.** The stand-in was always the first gateway that the primary reached, and what went there counted as sent.

**Fix.** The time in which a connection's own gateway is away is [excused](outages-counted-against-clients.md), and the others take turns, so a resend tries the next. Sending through
all of them at once would be quicker, but multiplies a whole failover's burst. A gateway still cannot be marked as serving only its own host.

**Tests.** `tests/cluster/test_outages.py`.

**Cost.** None measured.
