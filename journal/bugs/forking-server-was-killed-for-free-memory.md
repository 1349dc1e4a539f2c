# A forking server was killed, or refused memory, with half of each machine free

Status: fixed

**Found by** a model tester, in plain use. 0.5.0 has the same code.

**How it showed.** Python's forking server held a table of 700 MiB on machines of 1,560, and served short connections. Within seconds the group killed it as out of memory. With 560 MiB, a fifth of its requests got ENOMEM.

**Cause.** Between its walks, the meter kept a parent's old share of its heap, and counted nothing for new children. The replica took the rest for another program's memory, and lowered the limit and with it the grant. The next true figure was then far beyond both.

**Fix.** [The replica weighs the server before anything falls](../weighing.md). That alone made both of the tester's cases right. The meter also counts a family as at least its largest member, so that `status` shows the heap.

**Tests.** `MemoryAccount.ALowEstimateLowersNothing`, `Weighing.*` and `ProcessSizes.AHeapCountsThoughAllItsSharersAreNewOrGone`.

**Cost.** See [the design](../weighing.md#cost).
