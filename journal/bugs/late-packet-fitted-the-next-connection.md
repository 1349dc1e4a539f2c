# A late packet could pass for the next connection's, where on Linux it could not

Status: fixed

**Found by** reading, as a lead, and then by running an old case on a new kernel.

**How it showed.** A packet of an ended connection was delayed, and its bytes were read on the next one from that port.

1. Without timestamps, and delayed before the gateway, only its numbers give it away. Its sequence number may well fit, so
   all rests on its acknowledgment. Ours fitted once the old download had run at 1 MB/s, and Linux's does only above 15.6.
2. With timestamps, held by a gateway that was cut off, and with the port reused as a NAT does: the server read 1,000 old bytes
   in a lab, with no packet made by hand.

**Causes.**

- Our initial numbers rose by RFC 793's 250,000 a second. After a failover they were unrelated to the last ones.
- A client's timestamp later than the SYN's counted as proof that a held packet was new. Behind a NAT that is a coin toss.
- Beyond 2 GiB of output, a re-delivered packet's acknowledgment was not used, and so not checked either.

**Fix.** The numbers rise by Linux's 64 ns. Every replica also remembers where the last connection of each flow stopped, in 65,536 slots,
and the next starts beyond that, which also serves TIME-WAIT. A timestamp is proof only if it echoes this connection's clock,
whose origin is its own, from the last 70 minutes. Every acknowledgment must fit.

| Option | The old acknowledgment fits at 1, 10 MB/s and at once | After a failover |
|---|---|---|
| 4 µs, as before | At all three, in the test | The start was too early in 8 of 20 |
| 64 ns alone, as on Linux (by arithmetic) | Only the last | Half the time |
| **64 ns, and the last end** | Never | 0 of 20 |

A logged secret and clock would survive a power loss too, but change the log, and still lose to a fast connection.

**What remains.** [The latest ends are stored](ends-were-in-no-checkpoint.md). The slots last about 13 s at 5,000 connections a second. A backup's [lacked the very last output](new-primary-began-just-short-of-the-last-end.md).
Beyond that we are as Linux, or, on another primary, as Linux after a boot: the acknowledgment fits by chance, once in 500 with full windows of 4 MiB.

**Why the old case could not set up.** It needs the client's next connection to start below the last one's end. Under Linux 7.3 the lab's client
starts about one window beyond that end, however long it waits, and with a bare server too. We did not find the mechanism. Rewriting
a second port to the first, with a chosen initial number, brought the overlap back, and with it the second symptom.

**Tests.** `Late.*`, `Held.ALaterTimestampProvesNothingIfItEchoesAnotherConnection` and the end of
`Held.AnAcknowledgmentFromAnEarlierWrapDropsNoOutput`, in `tests/tcp/outage_test.cc`. Each failed before. They and the other `Held.*`
choose the client's numbers themselves, so no kernel can spoil them.

**Cost.** 512 KiB on each replica, and two more hashes for each connection. A client that has heard nothing for 70 minutes and turns up at a gateway
which has not heard of its connection resends once.
