# A replica that `trust` had left out returned, and overwrote later writes

Status: fixed

**Found by** an independent model tester.

**How it showed.** b was left out at epoch 4000003. The trusted group went on at 2000003, and took 20 writes. b booted
while a was down, won the election, and none of the 20 was left.

**Cause.** `trust` opened the era after the highest that it could see, and the replica that is left out may have opened more.

**Fix.** `trust` begins an *age*: the next multiple of a million eras. It is the argument for eras, one level up. A replica
opens one era for each restart with a peer away, so it would need a million of those unseen by the trusted disks and the
gateways. The age also replaces a field in memory that said which of the gateways' stamps had been given up. That is now
known to every replica, and after every restart.

A lineage id in the promise and at the gateways needs no such count. It would have changed the log's format, and two ids do
not say which is the later, so the left-out replica would have had to wait for an operator instead of being rebuilt.

**Left.** If `trust` is run twice on disjoint disks, with every gateway restarted in between, both began the same age. That is [fixed too](two-uses-of-trust-began-one-age.md).

**Test.** `test_a_replica_that_trust_left_out_never_overwrites_later_writes` in `tests/cluster/test_witnesses.py`, which fails
on 0.3.0.

**Cost.** Epochs have 13 digits after `trust`.
