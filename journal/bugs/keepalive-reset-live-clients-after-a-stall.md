# Keepalive reset every idle client after its gateway had been away

Status: fixed

**Found by** a model tester. A gateway was away for over a second. Long afterwards, all ten idle clients were reset at their next
keepalive. The server had a `TCP_USER_TIMEOUT` no longer than the keepalive's interval.

**Cause.** On an idle connection the stall's probe stays due. When the keepalive fell due, that probe went first and was answered, but the
keepalive stayed due and followed at once. Linux answers one probe in 500 ms, so the only keepalive that counted had no answer.

**Fix.** Whatever is heard from a client cancels a keepalive that is due. A second way was found by reading: a gateway that restarts within
500 ms can take a keepalive along, and so short an absence gave no probe back. A stall now starts the count of keepalives afresh, as a failover does.

**Test.** `Outage.NoStallMakesKeepaliveEndAClientThatAnswersAsLinuxDoes` puts the stall at each 50 ms of the cycle, with a count of one and with a user timeout.

**Cost.** A dead client gets its whole count of probes again after each stall.
