# A gateway that refused a reload had already dropped the group

Status: fixed

**Found by** a model tester.

**How it showed.** A group got an IPv6 address, on a host without IPv6. The gateway said that it carried on, and the old address was dead.

**Cause.** It removed the old group before it added the new one, which failed.

**Fix.** After a failure it applies the earlier configuration again. Keys change only once all else has.

**Test.** `test_a_reload_that_is_refused_changes_nothing` in `tests/cluster/test_operations_overlap.py`.

**Cost.** To that group, the failed reload is like a restart of the gateway.
