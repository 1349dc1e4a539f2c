# A kill for memory took the server, not the child that had filled shared memory

Status: fixed

**Found by** an independent model tester.

**How it showed.** A server of 40 MiB ran a helper that filled 800 MiB of shared anonymous memory. The group killed the server, and
every connection ended. Plain Linux killed the helper.

**Cause.** Shared memory counted towards the total, but for no process.

**Fix.** Once the server is over its limit, the meter charges each process for the shared memory that it has touched, from `smaps`.
`RssShmem` would have been cheaper, but includes the runtime's own heap. A restored process has touched nothing yet, so each is charged
at least an equal part of what it maps.

**Test.** `Memory.TheProcessThatFilledSharedMemoryIsTheLargest` in `tests/process/memory_test.cc`, with and without a restore.

**Cost.** Reading `smaps`, on the meter's thread, only for a server that is over its limit and has shared memory; not measured.
