# A neighbour got a server killed within its `memory_limit`

Status: fixed

**Found by** a model tester, in 0.7.0.

**How it showed.** A server held 830 MiB of the 1,000 that `memory_limit` allowed, on machines of 1,280. Other programs filled two machines, and it was killed.

**Cause.** `memory_limit` raised the point of refusal, but not the grant. It could also raise that point beyond the kill.

**Fix.** `channel/memory_steps.h` computes all three, in [one order](../one-order-of-memory-limits.md).

**Test.** `Limits.AMemoryLimitIsGrantedButCannotPutTheRefusalOffUntilTheKill`, and `Rationing.UnderRandomLimitsAndNeighboursAServerThatHeedsRefusalsIsNeverKilled`.

**Cost.** Without swap, a server with a very high `memory_limit` now gets ENOMEM a sixteenth of its machines, or 512 MiB, before it would have been killed.
