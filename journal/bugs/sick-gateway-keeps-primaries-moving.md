# A gateway that loses packets to everyone keeps its pool's primaries moving
Status: fixed in part

**Found by** [the second run of one pool](../one-pool.md) on separate machines.

**How it showed.** For 100 s the hypervisor took five of one gateway machine's eight cores, and that machine dropped up to 4,400 packets a second.
Eight groups changed primary 98 times, which paused the clients of the other three gateways for up to 0.6 s each time.

**Cause.** A primary leaves when it has missed a gateway for 300 ms that both backups reach. Each of this gateway's links stalled for a second or two, at its own
moments, so that was true of every replica in turn.

**Fix.** A replica that alone has missed one gateway twice in 30 s says so. It is then no cure for another's loss of under 3 s, or for a slow path.
With six groups, and 20% loss on one of two gateways for 40 s, hand-overs fell from 56 to 11.

**What is left.** Those 11 come before the backups have had their own two losses. Until then the fault looks like a cut path, which must be cured within 1.5 s.

| Option that lost | Why |
|---|---|
| Count the first loss too | After two unrelated cuts, a third would take 3 s |
| Count losses that all three share | So would a cut after two restarts of the gateway |

**Tests.** `AGatewayThatEachReplicaKeepsLosingMovesNobody` in `tests/replica/verdict_test.cc`.

**Cost.** A real cut takes 3.4 s to cure if both backups have just had two each.
