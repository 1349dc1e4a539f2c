# A restore filled sparse heaps with huge pages, and never ended

Status: fixed

**Found by** an independent model tester.

**How it showed.** Four workers each held 250 buffers of 1 MiB, with a header in each: 30 MiB in use. After a power cut every
restore met the OOM killer on machines of 768 MiB.

**Cause.** The live heap had grown in small steps, and so had small pages. A restore mapped each region whole, with huge pages.
An earlier fix turned them off for a process that mapped 1 GiB more than twice what it stored. Every process got that allowance anew.

**Fix.** The guess for a whole process is gone. Each 2 MiB gets a huge page only if 480 of its 512 pages are stored, and none of them is shared
with a relative. See also [the running server](huge-pages-inflate-sparse-memory.md).

**Test.** `Memory.SparseHeapsStaySparseAfterARestore` in `tests/process/memory_test.cc`.

**Cost.** Two more calls for each huge page in a restore; not measured.
