# `status` exited with 0 after a change that only the gateways had taken

Status: fixed

**Found by** an independent model tester.

**How it showed.** After a reload with another virtual address, or the replicas in another order, nobody was served,
under "protected".

**Cause.** Replicas refuse such a change, and gateways take it. The verdict never compared what replicas run with
against the file.

**Fix.** Replicas report their virtual address, and `status` compares that and their place with its own file. If the
primary differs, the group is down, and the reason says what to do.

**Left.** This goes by the file that `status` reads, so it misses a gateway whose file alone was changed.
Calling a group down whenever no gateway reports a primary was rejected
without a try, since that is briefly so at every failover.

**Test.** `test_status_shows_a_change_that_the_replicas_have_not_taken` in `tests/cluster/test_foreign_disks.py`,
which fails on 0.3.0.

**Cost.** None.
