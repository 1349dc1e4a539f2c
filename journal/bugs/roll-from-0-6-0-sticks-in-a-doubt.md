# A roll from 0.6.0 sticks half way, in a doubt that never ends

Status: open

**Found by** a model tester, with a server that keeps a value from an untrapped `rdrand`, and never sends it. 0.6.0 calls that group "protected".

**How it shows.** With no fault, the group was degraded after one or two replicas had the new release, in five runs of five. `roll` gave up, both forwards and back. No connection ended, but `status` advised `restart`, which ends them all.
One trial after a rebuild, and one from 0.5.0, got through.

**Cause,** as suspected. 0.6.0 replaces memory that differs by a peer's copy, so there are never three independent copies. `as_doubts` turns its findings into doubts, which only `Doubts::blame_server` could end, and that needs those three.
`Roll::doubt_that_needs_it` then lets no replica restart. [A lost disk](doubt-that-never-ends.md) can lead to the same doubt.

**Tried.** We let `roll` pass a doubt while any replica predates 0.7.0. That is not enough: it then restarts the replica, and waits in vain for "protected".

**How to avoid it.** Use `getrandom` in place of `rdrand`. Otherwise plan for a `restart` amid the upgrade.

**Test.** It has none yet. The tester's group had a steady load and a `log_size` of 32 MiB. A short test with an idle server, and an export from each replica, rolled to the end.
