# `restart --force` left robust mutexes locked for ever

Status: fixed

**Found by** an independent model tester.

**How it showed.** A server held a robust mutex in a mapped data file, as TDB and LMDB do. After `restart --force` no later server could lock it.
After a plain SIGKILL the next owner got EOWNERDEAD.

**Cause.** A process that exits walks its threads' robust lists. When the group removed all processes at once, it did not.

**Fix.** It does, in each process's carrier. That covers a forced restart, a logged kill, an abandoned spinner and killed commands.

The obvious fix alone would have made replicas diverge. When the whole server is killed right after a checkpoint, a replica restores
that checkpoint *without* the server's memory, since that may be what does not fit. Another replica may replay to the same point with memory, and only that
one could have walked the lists. So the restore without memory now loads the few pages that the lists pass through.

**Tests.** `tests/process/robust_lock_test.cc`. Its second case compares the digests of a kill with and without memory.

**Cost.** One switch to each carrier when all are removed; not measured. The runtime version changes.
