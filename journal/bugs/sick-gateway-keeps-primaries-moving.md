# A gateway that loses packets to everyone keeps its pool's primaries moving
Status: fixed, but for stalls that cannot be told from a cut

**Found by** [the second run of one pool](../one-pool.md) on separate machines.

**How it showed.** For 100 s the hypervisor took five of one gateway machine's eight cores, and that machine dropped up to 4,400 packets a second.
Eight groups changed primary 98 times, which paused the clients of the other three gateways for up to 0.6 s each time.

**Cause.** A primary leaves when it has missed a gateway for 300 ms that both backups reach. Each of this gateway's links stalled for a second or two, at its own
moments, so that was true of every replica in turn.

**Fix.** A replica says so if a gateway's reports have twice been 100 ms late within 20 s. A primary does not leave for such a backup until it has
missed the gateway for 1.15 s, instead of 0.7. With six groups, and 20% loss on one of two gateways for 40 s, hand-overs fell from 56 to 12.

**What is left.** A stall of over 1.15 s cannot be told from a cut path, which must be cured within 1.5 s. Take two runs that are the same until a link has stood still for that long while both backups
reach its gateway. In one TCP gets through a moment later. In the other the path is cut, and the gateway's trouble is over. No replica has seen any difference, and promise 4 demands a hand-over in the second, so it happens in both.
"One sick gateway moves no primary" can therefore hold only for shorter stalls. For those it does, unless a backup [wins a race](full-network-causes-a-needless-hand-over.md).

| Option that lost | Why |
|---|---|
| Wait 3 s for a backup that alone has missed the gateway twice, and give it no hand-over for a slow path (commit e2a0333) | It gave 11, and the simulator showed it missing promise 4 for a real fault 4 s after the others had ended |

**Tests.** `AGatewayThatEachReplicaKeepsLosingIsBorneForLonger` in `tests/replica/verdict_test.cc`.

**Cost.** Within 20 s of such trouble, a real cut takes 0.45 s longer to cure.
