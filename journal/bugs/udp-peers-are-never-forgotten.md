# After 65,536 UDP peers, datagrams to new ones were lost

Status: fixed

**Found by** reading, and then reproduced in a unit test.

**How it showed.** Sockets that stayed open had written to 65,536 addresses and ports in all. Datagrams to any other were dropped, with a notice, until one of those sockets closed.

**Cause.** A peer could answer for as long as the socket lived, so none was forgotten.

**Fix.** The peer that has been idle longest, in both directions, is forgotten, as in a firewall's table. It is heard again once the server writes to it.
We had thought that this needed the peers' order in the state that replica and runtime share. Only the runtime needs the order. It names each peer that goes in a new action, `ForgetPeer`.

**Test.** `Outbound.PeersThatWereWrittenToLongAgoMakeRoomForANewOne`, which was an expected failure.
