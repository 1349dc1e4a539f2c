# An empty replica joined the group from before a restore

Status: fixed

**Found by** an independent model tester.

**How it showed.** After a restore, c ran on its earlier disk, and b lost its own. b joined c. The gateway followed
those two, and nobody was served, though a was whole. `status` advised `trust`, which then shut a out.

**Cause.** An empty replica took the first id that it heard. Replicas also took a foreign peer's word on its health,
and chose it as a source.

**Fix.** `Joining` takes an id at once if a gateway or both peers name it, or if the group is new. A lone peer's word
needs a second in which nobody names another. Requiring a gateway or a leader, as the tester proposed, would have
ended recovery from one disk after a power loss, where neither exists. Conditions carry the group's id, and foreign
ones are dropped. An empty replica still hears all, since it must not miss the claims in a greeting.

**Test.** `test_an_empty_replica_joins_the_group_that_the_gateway_knows` in `tests/cluster/test_foreign_disks.py`,
which fails on 0.3.0.

**Cost.** An empty replica beside one peer, with no gateway that remembers, joins a second later. To go back on
purpose to a disk of an earlier formation, the gateways must be restarted.
