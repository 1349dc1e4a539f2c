# A client whose handshake an outage interrupted took the outage for a round trip

Status: fixed in part

**Found by** a model tester.

**How it showed.** A SYN was committed, and its SYN-ACK lost with the only gateway, which returned 13 s later. The client's timer was then 40 s, and one lost packet cost it 25 s.

**Cause.** The SYN-ACK that we repeated echoed the timestamp from before the outage.

**Fix.** A SYN-ACK echoes zero unless it answers a fresh SYN. One that comes within half a second of a stall's end may have queued through it, and is not fresh.

**A frozen gateway.** A model tester froze one for 5 s, and its clients still had timers of 16 s. Its queued SYNs were answered before its return was noted.
Now the half second also runs from any batch of a gateway that counts as stalled. In a lab, the longest timer after freezes of 1.5, 2.5 and 5 s fell from 4.7, 7.7 and 15.2 s to 2.5, 2.1 and 2.3.

**Left.** A freeze of under a second is no stall, and one of 0.8 s still gives 2.8 s. No echo would help: a client that has not repeated its SYN times it by its own clock.
The last line of the `GatewayTraffic` test shows that such a SYN is echoed, as an expected failure.

**Tests.** `Stall.AHandshakeAcrossItIsGivenNoOldEcho` and the one after it, and `GatewayTraffic.ASynThatQueuedAtAFrozenGatewayIsNotEchoed`.

**Cost.** A client that had repeated its SYN measures nothing then. On Linux, its first data has a timer of 3 s.
