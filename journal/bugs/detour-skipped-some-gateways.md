# With over four gateways, a detour never tried some of them

Status: fixed

**Found by** a model tester, who predicted from the code that clients which only the fifth or seventh of eight gateways could reach would hang. They did, for 100 s.

**Cause.** Two counters in lock step: one chose the four gateways to probe, and the other one of those.

**Fix.** A detour takes whichever of the probed gateways it has tried least.

**What is left.** Each dead end costs a timeout, so with several of them a client waits for seconds. A probe's answer does not say which way it came.

**Test.** `Paths.ADetourFindsTheOnlyGatewayThatReachesTheClient`.

**Cost.** None on a sound path.
