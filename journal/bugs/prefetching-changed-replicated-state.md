# An epoll server with a mapped file never came back from a power loss
Status: fixed

**Found by** a model tester.

**How it showed.** After all three replicas crashed, each replay left the log, and the group stayed down until `restart --force`. One backup that restarted diverged, was rebuilt, and diverged again.

**Cause.** The prefetcher follows pointers in a reader's registers and stack, at reads that an unsaved counter picks. It checked each address as a system call would, and that *admits* the chunk of a mapped file.
Admissions are replicated: a thread parks at a chunk that has none. So a restored copy parked where the original had not.

**Fix.** The prefetcher leaves mapped files alone. And the rule that it broke is now checked: see [the decision](../asides.md). Sweeps compare admissions too.

**Elsewhere.** The audit found [one more](bad-block-changed-the-digest-of-a-write.md). `Scout::look` compares the address of a footprint that may have been freed, which could move a look without any restore. A look now changes only the speed.

**Test.** `Sweep.AgreesThoughCopiesLookAtAReaderAtDifferentTimes` in `tests/process`.

**Cost.** A few tests of one flag in each call. What a connection keeps in a mapped file, or in the program's static data, is still prefetched, but its pointers are not followed.
