# A machine with a moved or cloned disk blocked the repair

Status: fixed

**Found by** a model tester.

**How it showed.** It said that it had the replica already, and kept starting that at the dead machine's address.

**Cause.** It took every record on its disk for its own.

**Fix.** A record with another machine's address is not run. Its folder is named in `status`, and moved aside when its name is needed. A machine also syncs a folder's deletion before it forgets the record, since a folder without one would be in the way for good.

**Test.** `test_a_replica_that_was_only_stopped_is_replaced_on_a_clone_of_its_disk` in `tests/cluster/test_healing.py`.

**Cost.** None.
