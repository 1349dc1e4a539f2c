# The primary's role circled among machines that each ran a gateway

Status: fixed

**Found by** a model tester.

**How it showed.** Under ECMP, three requests through three gateways caused 600 to 800 hand-overs in 5 s.

**Cause.** A replica knew that a gateway was active only from packets that it got while it led. So each believed that only its own was.

**Fix.** They go by the gateways' leases, which all three see. A successor's gateway must have been idle for a minute. A primary bears its own for 6 to 12 s, which is longer than one request counts.

**Test.** `ALeaderLeavesItsGatewayOnlyForOneThatStandsBy` in `tests/replica/verdict_test.cc`.

**Cost.** Under keepalived the primary stays beside the active gateway for that long, or for a minute if both others have just been active. That machine's crash then pauses clients for about 0.6 s.
