# Small writes to a Unix stream socket were torn

Status: fixed

**Found by** an independent model tester, in plain use.

**How it showed.** Four processes wrote records of 1,000 bytes to one socket pair, and 12 to 17 of 8,000 records held bytes of two writers. Linux tears none.

**Cause.** A write took exactly the room that was left. Linux queues a whole piece of about 32 KiB if there is any room at all.

**Fix.** The same rule, so a socket may hold 32 KiB beyond its capacity.

**Test.** `Edges.ASmallWriteToAUnixSocketIsNeverTorn` in `tests/syscalls/edges_test.cc`, which runs on Linux too.

**Cost.** The runtime version changes.
