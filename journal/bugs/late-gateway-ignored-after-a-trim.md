# A gateway's word was ignored once the log had been trimmed

Status: fixed

**Found by** an independent model tester, who set out to break [the fix for old disks](two-old-disks-lost-a-write.md).

**How it showed.** Two disks lost a write. The one gateway that knew was away while clients wrote 40 MiB through
another. On its return nothing stopped.

**Cause.** Its stamp lay before the start of the log, so there was no entry to compare.

**Fix.** `History` remembers where each trimmed epoch began, for the last 1,024.

That was at first only in memory, so restarts hid the loss again. Each checkpoint now stores the list, and replicas that go on without a gateway's word skip a
random number of epochs, so as not to win the same one again.

**Tests.** `History.KnowsWhichEntriesItWentOnWithoutEvenAfterTrimming`. `test_a_gateway_that_is_heard_late_stops_a_group_that_went_back` in
`tests/cluster/test_witnesses.py` trims the log, and then restarts or rebuilds all three.

**Cost.** None.
