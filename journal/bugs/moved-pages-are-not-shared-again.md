# Pages that forked children have moved take more memory after a restore

Status: open

**Found by** reading, and then shown in a test. Six children each moved 32 MiB with `mremap`. The server used 72 MiB, and 246 after a restore.
So one that fits its machines may be killed after a power loss.

**Cause.** [A restore shares pages](forked-workers-cannot-be-restored.md) only where relatives have them at the same address.

**To try.** Nothing was built. Let a region remember where it was inherited, restore it there, and then move it. Merely counting moved bytes as unshared
would refuse workers that `realloc` their own buffers.
Restoring at the old address is not enough: a process may have mapped something else there and forked again, and those pages would then lose the sharing that they have today. So each moved range needs a spare address of its own, which all relatives use.

**Test.** `Limits.PagesThatChildrenHaveMovedAreStillSharedAfterARestore`, an expected failure.
