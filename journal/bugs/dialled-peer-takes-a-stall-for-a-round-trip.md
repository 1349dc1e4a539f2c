# A peer that is dialled across a stall takes the stall for its round trip

Status: open

**Found by** a model tester, first as a wait of 17.8 s in a random load at 2% loss. After stalls of 2.5 to 8 s, about 10 of 60 connections that were being opened later waited 5 to 17 s for one lost packet of the peer's.

**Cause,** from the code and those times. The handshake's last ACK echoes a SYN-ACK from before the stall, and that is the peer's first sample. [It must echo a SYN-ACK](dial-across-a-stall-was-never-accepted.md).

**To try.** After a stall, send the SYN again to draw a fresh SYN-ACK, and echo that one.

**Test.** `Outbound.APeerIsNotEchoedATimestampFromBeforeAStall`, an expected failure.
