# A gateway's word was ignored once the log had been trimmed

Status: fixed

**Found by** an independent model tester, who set out to break [the fix for old disks](two-old-disks-lost-a-write.md).

**How it showed.** Two disks lost a write. The one gateway that knew was away while clients wrote 40 MiB through
another. On its return nothing stopped.

**Cause.** Its stamp lay before the start of the log, so there was no entry to compare.

**Fix.** `History` remembers where each trimmed epoch began, for the last 1,024.

**Left.** That is in memory. If two replicas have also restarted since the trim, or won the very same epoch again, the
loss goes unreported. The write is gone by then in either case.

**Test.** `History.KnowsWhichEntriesItWentOnWithoutEvenAfterTrimming`. The tester's script now stalls.

**Cost.** None.
