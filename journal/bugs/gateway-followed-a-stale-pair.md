# A stale replica and an empty one made a gateway forget the true group

Status: fixed

**Found by** a model's review of [the fix for empty replicas](empty-replica-joined-the-old-group.md), and shown in a unit
test.

**How it showed.** With the gateways and the sound peer away, an empty replica joins a disk from before a restore. Those
two have no witnesses, and serve nobody. But a gateway that then heard them dropped its stamp, and with it what it could
have told the true group.

**Fix.** A gateway that has a group leaves it only for two replicas that count. The empty replica may still join the wrong
peer: it cannot tell that from recovery from one disk. `status` shows the groups' ids, and emptying both mends it.

**Test.** `GatewayCore.KeepsItsGroupWhileThoseThatNameAnotherDoNotCount`.

**Cost.** None: a lease needs two that count anyway.
