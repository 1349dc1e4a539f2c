# After 65,536 UDP peers, datagrams to new ones are lost

Status: open

**Found by** reading, and then reproduced in a unit test.

**How it shows.** Sockets that stay open have written to 65,536 addresses and ports in all. Datagrams to any other are dropped, with a notice, until one of those sockets closes.

**Cause.** A peer may answer for as long as the socket lives, so none is forgotten. The same limit bounds each `UdpSocket::written_to_`, which was suspected of growing for ever.

**Why it stays.** Nothing has been tried. To forget the oldest, the replicated state needs their order, which is a new format.

**Test.** `Outbound.PeersThatWereWrittenToLongAgoMakeRoomForANewOne`, an expected failure.
