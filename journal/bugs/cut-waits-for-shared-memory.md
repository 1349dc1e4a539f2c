# A checkpoint of shared memory paused PostgreSQL for seconds

Status: fixed

**Found by** an independent model tester, with no fault.

**How it showed.** With `shared_buffers = 2GB`, a session paused for 1.83 s while `status` said "protected", and a crash at that moment took
1.95 s. A small server that kept rewriting 2 GiB paused for 5 to 6 s each minute.

**Cause.** A fork does not freeze shared memory. Since [it is no longer copied](checkpoint-of-shared-memory-starves-the-server.md), all of it was
hashed and written inside the cut. No replica could stand in, because [all three cut at once](all-replicas-cut-at-once.md).

**Fix.** The cut only makes each process's mappings of it read-only, side by side, and the writer follows in the background. A store to a piece of 64 KiB
that the writer has not reached first copies it (`kernel/store_barrier.h`, `memory/frozen_pages.h`). So does a call that is to write there, or to free it.
The writer takes the copies first, for which a draft now accepts blocks in any order. They never exceed 8 MiB: the server waits instead, so the earlier
bug cannot return.

Each opened piece splits a host mapping. After 256 a process closes them again, and the next store to one costs a fault but no copy.

**Designs that were dropped on paper,** none of them built:

| Design | Why not |
|---|---|
| Protect with a userfaultfd, which splits nothing | It fills the page tables of the whole range, in every process |
| Pieces so large that they cannot make too many mappings | A few hundred scattered stores would wait for most of the memory |
| The faulting process writes its piece to the draft | Every first store would wait for the disk, and for the writer's lock |

**Tests.** In `tests/process/memory_test.cc`, `Memory.ACutDoesNotWaitForSharedMemoryToBeWritten` fails without the fix.
`Memory.SharedMemoryIsSavedAsItWasAtTheCut` changes it in each way just after a cut. It fails if the cut protects nothing, or if the care for
`read`, `MADV_REMOVE` or changed mappings is taken out.

**Cost.** On a machine with nearly twice as much work as cores, the tester's PostgreSQL now paused for 0.21 s at most, and the cuts took 0.15 to 0.18 s, in one run.
That still grows with the pages that are mapped. Private memory is written after shared memory, so its frozen copy lives longer. One request that rewrites
gigabytes just after a cut waits for them to be written. Shared memory that has been executable is written inside the cut, as before, because
`kernel/live_code.h` has its own use for its protection.
