# A restored primary counted too little, and the next primary killed the server

Status: fixed

**Found by** a model tester, in 0.7.0.

**How it showed.** A server cleared a pool of 500 MiB, on machines of 1,280. A restored primary then let it reach 1,100 MiB. After the next failover it was killed as out of memory.

**Cause.** A restore leaves out pages of zeros, and the primary logged only its own figure. The next primary held against the server what it had been allowed.

**Fix.** Replicas tell each other their figures, and the primary logs the largest. A kill takes two large copies, and growth that this primary has itself seen. [The journal](../one-order-of-memory-limits.md) has the options.

**Test.** `Rationing.TheLargestCopyIsLoggedButNotWhatHasSinceBeenFreed` and `Rationing.ANewPrimaryKillsOnlyForGrowthThatItHasSeen`.

**Cost.** 16 bytes in each condition, from link version 8. Once all three copies have been restored, a cleared pool counts as untouched everywhere, like any memory that is only mapped.
