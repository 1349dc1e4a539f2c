# A held acknowledgment dropped unsent output after 4 GiB
Status: fixed

**Found by** an independent model tester.

**How it showed.** A cut-off gateway held a request while the client read almost 4 GiB through another. After a failover the gateway returned, and the download
stopped 680 kB short for good.

**Cause.** The gateway ages packets by the log, which holds no output. A new primary takes all pending output as sent, so it believed the wrapped acknowledgment.

**Fix.** Once a connection has sent 2 GiB, the acknowledgment in a re-delivered packet is ignored. Its data still counts. Ageing by the group's output too would have needed
one more replicated counter, and would not cover a gateway that had heard nothing when the packet came.

**Test.** `Held.AnAcknowledgmentFromAnEarlierWrapDropsNoOutput` in `tests/tcp/outage_test.cc`. Its first form passed without the fix, as no output was pending.

**Cost.** After a failover such a connection may send one window again. Not measured.
