# `restart` and `reload` reported what a fault could still undo

Status: fixed

**Found by** a model's review of [the fix for `exec`](write-confirmed-by-exec-was-lost.md).

**How it showed.** With a backup down and the gateway cut off, both exited with 0, though one lost disk would have
undone them. `reload` did not even wait for its entry to be logged, so a crash of the primary was enough.

**Fix.** Both ask the primary for the fate of their entry until it is witnessed, by the rule for `exec`. A `reload` whose
entry the log has gone on without is sent again, which cannot signal twice.

**Exports and views stay as they are.** They hold every confirmed write, and perhaps some that were committed and
confirmed to nobody. A lost disk may drop those, as it may any write whose client has had no answer. Waiting would refuse
a backup just when a replica and the gateways are down.

**Test.** `test_an_operator_is_answered_only_once_a_gateway_or_all_disks_know` in `tests/cluster/test_witnesses.py`.

**Cost.** Both take up to 0.3 s longer. With a replica down and no gateway they time out, and say why.
