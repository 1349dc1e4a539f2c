# `status` said "protected" while the gateways had the old `ports`

Status: fixed

**Found by** an independent model tester.

**How it showed.** An operator moved the server to another port, edited `ports`, and ran `understudy restart`, which
makes the replicas reread the file but no gateway. Both ports were refused, and `status` and `doctor` exited with 0.

**Cause.** Only gateways enforce `ports`, but `status` judged by the primary's copy.

**Fix.** Gateways report their ports and virtual address. A group is degraded if one of them treats a port that the
server listens on otherwise than the primary would, and down if none passes any. It is also degraded while clients are
routed to a gateway that has given up. `restart` still says only that the server listens again.

**Test.** `test_status_goes_by_the_ports_that_the_gateways_have` in `tests/cluster/test_gateway.py`.

**Cost.** `status` says "degraded" in the middle of a reload that changes what is published.
