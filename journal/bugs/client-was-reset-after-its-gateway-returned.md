# A client was reset after its own gateway had come back

Status: fixed

**Found by** a model tester. The gateway was away for 15 s, no other had a path to the client, and the server had a `TCP_USER_TIMEOUT` of 8 s.

**Cause.** Resends through the stand-in backed the timer off to 25 s. Nothing was sent when the gateway returned, and the user timeout, which then counted again, ended first.

**Fix.** The primary tells TCP when a gateway carries again after a stall. Its connections then repeat their output, their handshake or their reopened window.

**Test.** `Outage.WhatBackedOffOnAStandInIsSentAsTheGatewayReturns`.

**Cost.** One more pass over the connections for each stall.
