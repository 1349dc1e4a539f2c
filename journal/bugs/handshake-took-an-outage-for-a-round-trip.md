# A client whose handshake an outage interrupted took the outage for a round trip

Status: fixed, but for a frozen gateway

**Found by** a model tester.

**How it showed.** A SYN was committed, and its SYN-ACK lost with the only gateway, which returned 13 s later. The client's timer was then 40 s, and one lost packet cost it 25 s.

**Cause.** The SYN-ACK that we repeated echoed the timestamp from before the outage.

**Fix.** A SYN-ACK echoes zero unless it answers a fresh SYN. One that comes within half a second of a stall's end may have queued through it, and is not fresh.

**A frozen gateway.** A model tester froze one for 5 s, and its clients still had timers of 16 s. Its queued SYNs were answered before its return was noted.
Now the half second also runs from any batch of a gateway that counts as stalled.

**Tests.** `Stall.AHandshakeAcrossItIsGivenNoOldEcho` and the one after it, and `GatewayTraffic.ASynThatQueuedAtAFrozenGatewayIsNotEchoed`.

**Cost.** A client that had repeated its SYN measures nothing then. On Linux, its first data has a timer of 3 s.
