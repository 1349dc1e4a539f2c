# Removing a gateway lost an answered write

Status: fixed

**Found by** an independent model tester.

**How it showed.** A client wrote through g2 while a backup was down. g2 was removed as the manual says. A crash and one
empty disk later, g1 vouched for a log without the write.

**Cause.** "Every gateway" meant every gateway in the present file, and a gateway knew only what it had passed itself.

**Fix.** Each stamp names the primary's set of gateways, by a hash. A gateway is a witness only for a replica that has the
same set. So g1 counts without g2 only once a primary has stamped it after dropping g2, and that stamp covers all that g2
ever passed.

The tester proposed to store the set in the log. But the replica that needs it has an empty disk, and its peer was away.
The gateway that is asked is the one party that is sure to be there, and it needs no stored format.

The model has `GATEWAY_LEAVES`, and spin finds the loss in the variant `NO_ROSTER`.

Adding a gateway had [the same fault](stand-in-gateway-takes-a-write-along.md).

**Test.** `test_a_gateway_that_is_removed_takes_nothing_with_it` in `tests/cluster/test_witnesses.py`. It cuts g1 off, so
that periodic stamps cannot hide the bug, and fails on 0.3.0.

**Cost.** While the replicas' files list different gateways, a replica that restarts may need both peers. Deleting a dead
gateway from the file no longer ends a stall.
