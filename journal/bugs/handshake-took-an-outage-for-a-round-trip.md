# A client whose handshake an outage interrupted took the outage for a round trip

Status: fixed, but for a frozen gateway

**Found by** a model tester.

**How it showed.** A SYN was committed, and its SYN-ACK lost with the only gateway, which returned 13 s later. The client's timer was then 40 s, and one lost packet cost it 25 s.

**Cause.** The SYN-ACK that we repeated echoed the timestamp from before the outage.

**Fix.** A SYN-ACK echoes zero unless it answers a fresh SYN. One that comes within half a second of a stall's end may have queued through it, and is not fresh.

**Left.** A model tester froze a gateway for 5 s, and its clients had timers of 16 s. By the code, its queued SYNs arrive before its return is noted.

**Tests.** `Stall.AHandshakeAcrossItIsGivenNoOldEcho` and the one after it.

**Cost.** A client that had repeated its SYN measures nothing then. On Linux, its first data has a timer of 3 s.
