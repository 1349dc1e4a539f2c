# Huge pages inflated sparse memory 512 times, and the server was killed

Status: fixed

**Found by** an independent model tester, with no fault.

**How it showed.** A server touched one page in each of 400 buffers of 2 MiB. On machines of 512 MiB it was killed at
about the 200th page. Plain Linux ran it.

**Cause.** Every anonymous mapping got `MADV_HUGEPAGE`, because [a cut's fork is quicker](../memory-checkpoints.md) with huge
pages. The server's own `MADV_NOHUGEPAGE` was ignored.

**Fix.** Honouring the advice would have saved only servers that give it. Now all memory starts with `MADV_NOHUGEPAGE`, whatever the
host's setting. The helper that joined pages up again after a checkpoint is the only source of huge pages in a running server.
It asks that 480 of the 512 be resident, where half used to do.

The same mistake was in `MADV_DONTNEED`: a discarded part of a huge page was only cleared, until all of it was zeros. A server
that kept one page in each kept all. The zeros now go back once they are half.

**What the fix broke.** The meter walks the page tables of forked processes, and then rests ten times as long. Small pages made the walk, and so the rest, much
longer. A growing server overshot its limit by 70 MiB, and `test_the_default_memory_limit_bounds_what_all_processes_touch` failed in two runs of eight on a busy machine.
Only the walk now rests that long. Between walks the meter reads the resident sizes, and takes off what was last found to be shared.

**Tests.** `Memory.ATouchedPageTakesOnePage` and `Memory.DiscardingMostOfEachHugePageFreesIt` in `tests/process/memory_test.cc`.

**Cost.** Memory that is new since the last checkpoint is on small pages. So the first cut of a large heap is ten times slower: 38 to 43 ms for 512 MiB, against 2 to 4, on three replicas of
one run, with twice as much work as cores. It grows with the heap, and the server misses the TLB more until then.
