# A peer that is dialled across a stall takes the stall for its round trip

Status: fixed

**Found by** a model tester, first as a wait of 17.8 s in a random load at 2% loss. After stalls of 2.5 to 8 s, about 10 of 60 connections that were being opened later waited 5 to 17 s for one lost packet of the peer's.

**Cause,** from the code and those times. The handshake's last ACK echoes a SYN-ACK from before the stall, and that is the peer's first sample. [It must echo a SYN-ACK](dial-across-a-stall-was-never-accepted.md).

**Fix.** A repeated SYN-ACK renews the echo. Once the peer has answered the stall's probe, the echo is zero, which Linux accepts and does not time.
A peer that used a SYN cookie needs its echo back, but answers no probe. One that ignores a zero repeats its SYN-ACK.
That alone changed nothing in the tester's run, whose connections were committed only after the stall. So a dial that spans one probes too.

**Not chosen.** Sending the SYN again. A peer that used a cookie would begin another handshake, with other numbers.

**Tests.** `Outbound.AnAnswerThatAStallHeldUpIsTimedByNeitherEnd`, `Outbound.APeerIsNotEchoedATimestampFromBeforeAStall`, `Outbound.OnlyASynAckIsEchoedUntilThePeerShowsThatItHasAccepted`.

**Cost.** One round trip for a dial that spans a stall.
