# A gateway that had been frozen put an old connection's bytes into a new one

Status: fixed

**Found by** an independent model tester, who set out to break the fix that gave held packets a horizon. It showed in 7 of 8 runs with a stock client.

**How it showed.** A gateway froze with a long queue in its TUN device. The client moved to another, and connected again from the same port. When the first woke, the server read 1,000
old bytes in the middle of the new upload.

**Cause.** A packet got its horizon when the gateway read it, not when it reached the host. The gateway read a part of its queue, then a message that had waited in its socket, and
stamped the rest with that. The age by the log had the same fault. I had thought only of a gateway that is cut off, which goes on reading.

**Fix.** News applies to packets only once the device's queue has been seen empty after it. The gateway looks just before it takes each message, and not after, since the answer to
a SYN-ACK would otherwise beat the news that came with it.

A packet can also wait before it reaches the host. So a re-delivered one whose timestamp is shortly before the SYN's is now dropped whatever its horizon. For a client without timestamps
that remains TCP's usual risk of a late duplicate.

**Tests.** `GatewayCore.NewsDoesNotVouchForPacketsThatWaitedUnread` and `Held.ATimestampFromBeforeTheSynsOutweighsTheHorizon`. The tester's script passes with and without timestamps.

**Cost.** One `poll` for each message from a replica, and for each burst of packets; not measured.
