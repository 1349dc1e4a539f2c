# A client that had just connected waited 31 s after its gateway's crash

Status: fixed

**Found by** a model tester, with a server that speaks first. It hit the 2 to 4 of 200 clients whose last ACK died with the gateway.

**Cause.** The 30 s in which a gateway's absence does not count against its clients also put off the repeat of the SYN-ACK.

**Fix.** The excuse puts off only the giving up. Another gateway carries the repeat.

**Test.** `Outage.ItPutsOffTheEndOfAHandshakeButNotItsRepeats`.

**Cost.** None.
