# An outbound connection that opened across a stall was never accepted

Status: fixed

**Found by** a model tester, with a gateway frozen for 31 to 63 s. `connect` and `send` succeeded, but the peer stayed in SYN-RECV, counted `TcpExtTSEcrRejected`, and reset at 63 s.

**Cause.** We echoed the timestamp of the answer to the stall's probe. Recent Linux finishes a handshake only on the echo of one of its SYN-ACKs.

**Fix.** Until the peer has sent or acknowledged a byte, only its SYN-ACK is echoed. The last ACK is sent again after a stall.

**Test.** `Outbound.OnlyASynAckIsEchoedUntilThePeerShowsThatItHasAccepted`.

**Cost.** None.
