# A gateway dropped young packets together with old ones
Status: fixed

**Found by** an independent model tester.

**How it showed.** After an outage of 125 s, a client whose last resend was 10 s old waited 43 s more.

**Cause.** Packets joined the last waiting batch however old it was, and a batch expires by its first packet.

**Fix.** A batch takes packets for one second.

**Test.** `GatewayCore.KeepsYoungPacketsThatWaitedBehindOldOnes`.

**Cost.** None.
