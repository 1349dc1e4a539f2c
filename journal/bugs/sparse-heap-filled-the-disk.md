# A sparse heap was restored to the disk at thirteen times its size

Status: fixed

**Found by** a model tester, in 0.7.0.

**How it showed.** After a power loss the machines were short of memory. A heap of 64 MiB in short runs took 820 MiB of each disk, and every restore ended with ENOSPC.

**Cause.** A restore wrote all 2 MiB of a slice to the disk if 32 of its pages were in use.

**Fix.** It writes the pages that the checkpoint has, and leaves holes. Mapping each run by itself would have used up the host's mappings.

**Test.** `test_a_sparse_heap_takes_only_its_own_size_of_the_disk`.

**Cost.** None that we measured. Sweeps and checkpoints still read the holes, and on tmpfs that allocates them.
