# A gateway that hears nobody refuses clients, though a majority may serve

Status: open

**Found by** the project's own tests. It is what [an earlier fix](cut-off-gateway-resets-a-resent-syn.md) left.

**How it shows.** A gateway is cut off from every replica and every other gateway, and the router still sends it SYNs. After 1.5 s it resets them, even a copy
of one that another gateway carried. No open connection is harmed, since such a client has seen no SYN-ACK.

**Why no gateway can do better.** Take two runs. In one, the other machines have died. In the other, only the links to them have. The gateway hears the same in both:
its clients, and nothing else. A copy of a SYN does not say what became of the first. Promise 5 makes it refuse in the first run, so it refuses in the second.
Only the router can tell the two apart, so the gateway fails `/health`, and under keepalived it announces nothing.

**Test.** `GatewayCore.RefusesNobodyWhileAMajorityServesOutOfItsHearing`, an expected failure.
