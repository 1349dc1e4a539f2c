# Old machines that returned undid a restore on new ones

Status: fixed

**Found by** a model tester.

**How it showed.** All machines were lost, and the group was restored on three new ones. When the old ones were switched on, connections were reset and clients got the old files.

**Cause.** The new machines numbered their files from 1, and the greatest number prevailed at the gateway.

**Fix.** Each file has [the fleet's lineage](../fleet-identity.md), and numbers compare only within one history.

**Test.** `test_a_lost_fleet_that_returns_does_not_undo_a_restore_on_new_machines` in `tests/cluster/test_fleet_restores.py`, and `Edition` and `Restores` in `tests/machine`.

**Cost.** New keys in the applied file, which 0.7.0 passes on. A gateway of 0.7.0 still goes by the number.
