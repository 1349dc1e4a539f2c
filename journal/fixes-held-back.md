# Fixes that are held back

Commit af2ee09 fixes most of the README's known issues, and 30 of 33 bugs that three independent model testers found at fbdd653. Its `journal/bugs/` has an account of each.
The full tests failed there once: `test_a_small_log_keeps_to_its_allowance` saw 49 MiB where 48 are allowed, and the cause is not known. So the code is that of fbdd653, which passed.
Reverting the commit that added this file brings the fixes back.

Until then these are open, and have no test here. The worst:

- A gateway that was frozen can put an old connection's bytes into a new one on the same ports.
- With two old, empty or damaged disks, a loss can go unnoticed though a gateway or the third disk knows of it.
- `upgrade` beside a cover can make the server's save fail, and a `restart` that gave up can still kill a save.
- A refused or pending change of `data` empties views and uncovers stale files. An incremental `tar` of named files misses changes.
- A checkpoint of half-used memory, or `MADV_DONTNEED` in a forked worker, can get the server killed.
- A client that dies with its gateway is never timed out.
