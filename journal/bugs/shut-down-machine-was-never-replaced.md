# A machine that was shut down was never replaced

Status: fixed

**Found by** a model tester.

**How it showed.** After an ordinary `poweroff`, the group that it had led stayed at two replicas, and `status` called it drained.

**Cause.** A stopping replica gives up its role by the means of a drain, and its peers could not tell the two apart.

**Fix.** It says that it only stops, unless an operator has drained it.

**Test.** `test_a_replica_that_was_only_stopped_is_replaced_on_a_clone_of_its_disk` in `tests/cluster/test_healing.py`.

**Cost.** A new member in the replicas' messages.
