# A fleet could not go back from its far copy

Status: fixed

**Found by** a model tester.

**How it showed.** The first site was a fleet, and the operator followed [the way back](../../docs/far-copy.md#go-back). Every command succeeded. The promoted replica then refused to start, since its folder "is of another group", and the group stayed down. 0.7.0 served.

**Cause.** `promote` draws a new id for the group, and a placed replica runs only the group of its founding. Nothing founded the promoted group.

**Fix.** `promote` marks the folder of a placed group. Its machine drops the old record, and `init` founds the group under the folder's id, and places the other two replicas. [The options](../fleet-identity.md#a-promoted-folder).

**Test.** `test_a_fleet_goes_back_from_its_far_copy` in `tests/cluster/test_fleet_restores.py`, also after a seat has moved.

**Cost.** In a fleet, the way back ends with `understudy init`.
