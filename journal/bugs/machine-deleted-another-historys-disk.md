# A machine deleted the only disk of another history

Status: fixed

**Found by** a model tester.

**How it showed.** After two uses of `trust` on separate disks, a machine of the first history booted. It deleted the only copy of a confirmed write within 3 s.

**Cause.** It compared the group's id and the seats, but not the history.

**Fix.** It deletes a folder only if the replica says that it is of the primary's own history. An earlier history does not do either, since `trust` gives up whatever only that one had. Otherwise it stops the replica, and `status` names the folder.

**Test.** `test_a_machine_keeps_the_folder_of_a_replica_that_trust_left_out` in `tests/cluster/test_fleet_restores.py`, and `Restores` in `tests/machine`.

**Cost.** The operator deletes those folders, and that of a replaced replica which cannot start.
