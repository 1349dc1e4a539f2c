# A gateway that came and went while the other was away took a write along

Status: fixed

**Found by** an independent model tester, who set out to break [the fix for removed
gateways](removed-gateway-took-its-knowledge.md).

**How it showed.** One backup is down, and g1 is cut off. g2 is added, carries a write, and is removed. The other two
crash, and one returns empty, with g1 and the backup that was down. They served without the write. The removal is not
even needed: it is enough that those two return with the file from before g2.

**Cause.** g1's stamp named the set {g1}, and so did the file, again. A new gateway carried output at once.

**Why the write must wait.** The empty replica, the one that was down and g1 have heard nothing since before g2 came.
They see exactly what they would see had nothing been written, and must then serve. A first thought was to refuse the
removal, but a replica that restarts reads the shorter file anyway. So nothing may be confirmed until one of those
three knows better.

**Fix.** The set of gateways is now a versioned record, the `Roster`, in each log's note and in the replicas'
conditions. A primary whose file differs from it makes the next version. Only gateways that were in every set since the
last *settled* one may carry output or witness a command's reply. The change is settled once two disks hold it and one of
those gateways has been stamped since, or once all three disks hold it. A stamp from before a version that a replica
knows of is void.

Two simpler rules fail, on paper. Waiting for three disks on each write until the old gateway answers needs no record,
but never ends if that gateway is gone for good. Naming the new set in stamps at once lets a primary stamp g2 and die
before any peer knows: the next goes on with g1, and now g2 is the stale witness. So stamps name only a settled set.

At first each unsettled change narrowed the admitted gateways further, so renaming the only gateway while a replica was
down could not be undone. Now only its author settles a change, and so knows that it may take it back.

The model has `GATEWAY_VISITS`, and spin finds the loss in the variant `NO_ADMISSION`.

**Tests.** `test_a_new_gateway_confirms_nothing_that_the_old_one_could_deny` and
`test_a_gateway_that_came_and_went_takes_nothing_with_it` in `tests/cluster/test_witnesses.py`. They replace an expected
failure that took the confirmation for granted, which no fix can give.

**Cost.** With a replica and every earlier gateway away, a new gateway serves nobody, and `status` says so. An empty
replica in that place ends the wait. Otherwise a change takes one more write of the log, and a round trip.
