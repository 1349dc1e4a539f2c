# `MADV_DONTNEED` in a forked worker took memory instead of freeing it

Status: fixed

**Found by** an independent model tester, with no fault.

**How it showed.** Twenty workers each gave back 48 MiB that they had inherited, in pieces of 384 KiB. Each added 48 MiB to every machine,
until the whole server was killed. On plain Linux the use stayed level.

**Cause.** A discarded part of a huge page is [only cleared](../memory-checkpoints.md), so as not to split it. Any 2 MiB that `mincore` called
resident was taken for one. Pages that a relative or a checkpoint's frozen copy shares are resident too, and clearing copied them.

**Fix.** A part is cleared only if the process alone has all 512 pages (`PageMap::count_unshared`). Otherwise the host discards it.

**Test.** `Memory.DiscardingWhatIsInheritedTakesNoMemory` in `tests/process/memory_test.cc`.

**Cost.** Each end of a discarded range opens and reads the page map, where it called `mincore`; not measured.
