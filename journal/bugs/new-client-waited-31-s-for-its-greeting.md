# A client that had just connected waited 31 s after its gateway's crash

Status: fixed

**Found by** a model tester, with a server that speaks first. It hit the 2 to 4 of 200 clients whose last ACK died with the gateway.

**Cause.** The 30 s in which a gateway's absence does not count against its clients also put off the repeat of the SYN-ACK.

**Fix.** The excuse puts off only the giving up. Another gateway carries the repeat.

**The fix's own bug,** found by a second model tester. The excuse had also kept a stall out of the handshake's sample of the round trip. After a freeze of 10 s, one lost packet cost 20 s.
A handshake that meets any excuse or stall now gives no sample.

**Tests.** `Outage.ItPutsOffTheEndOfAHandshakeButNotItsRepeats`, `Outage.AHandshakeThatItHeldUpIsNoRoundTrip`.

**Cost.** Such a connection's first timeout is 1 s, as after a takeover.
