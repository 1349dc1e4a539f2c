# A link's one connection held all clients back

Status: fixed

**Found by** [runs on separate machines](../hot-load-on-separate-machines.md) at half the hot load.

**How it showed.** Uploads waited 1.8 to 3.6 s where the bare server's waited 0.4 to 1.0, often before any fault. A backup fell behind again and again, so that a crash found none ready.

**Cause.** Below 400 MB/s and 20 ms, each data link was one TCP connection. Some paths gave one connection 70 MB/s, and several nearly twice that. On a lossy path, each loss halved or stopped all clients' traffic.

**Fix.** A link that keeps waiting for its path opens up to seven strands, gives each only what it can send at once, and sends again on the others what one of them is stuck with. [The journal](../links-on-narrow-paths.md) has the figures and the cost.
A path whose whole capacity is below the load still makes uploads wait for seconds, as it does with the bare server. On one such path the group took in 60% more than before, but its worst upload waited 9.7 s in place of 3.8.

**Test.** `Bundles.ACallerThatWaitsForItsPathOpensStrands`, `ACalleeThatWaitsForItsPathAsksForStrands` and `MessagesPassAConnectionThatStandsStill`, in which one real socket loses every packet. `Spreads.*` has the rules.
