# An old replica that returned amid a restore took over the new ones

Status: fixed

**Found by** a model tester.

**How it showed.** Two empty replicas waited at the old ones' addresses during the import, and joined the given-up group. The restore failed, and the group was down.

**Cause.** Only machines knew the founding. An empty replica took the first group that called.

**Fix.** `init` draws the group's id before it places it. A placed replica answers no roll call of another group, and does not run on another group's folder.

**Test.** `test_new_replicas_do_not_join_an_old_one_that_calls_during_the_import` in `tests/cluster/test_fleet_restores.py`.

**Cost.** A group that is placed while a machine has 0.7.0 gets its id only when it is formed.
