# The first checkpoint of shared memory starved or killed the server, PostgreSQL included

Status: fixed

**Found by** an independent model tester, with no fault.

**How it showed.** PostgreSQL with `shared_buffers` at a quarter of a 1 GiB machine used 340 MiB of a limit of 488.
After the primary's first checkpoint it used 700 for good, and every new connection got "out of memory".

**Cause.** Shared memory was encoded into the runtime's state. The encoder then kept one and a half times that
size touched, to make the next cut quick, and the meter counted it as the server's. A restore read the whole state
before decoding it. Full pipes and sockets went the same way.

**Fix.** Each shared memory is an attachment of its own, and goes to the volume in pieces of 256 KiB during the cut.
The volume's file is in the page cache, which the host can reclaim. An encoder that has 8 MiB hands them to the volume
too, and keeps no more than that. A restore gives the encoding's pages back as it decodes them.

Copying to a buffer that the meter does not count was considered, and not built: it hides the need without removing it.
Freezing shared memory by write protection would take the work out of the pause, but every carrier and the runtime's
own stores would have to take part. It was [built later](cut-waits-for-shared-memory.md).

**Tests.** `Memory.SharedMemoryIsNeverHeldTwice` and `Memory.FullPipesAreNeverHeldTwice` in `tests/process/memory_test.cc`.

**Cost.** The cut hashes all shared memory, where it used to copy it, and writes the changed part to the page cache. So a host
that throttles writers can now lengthen the pause. With 512 MiB, all of it changed, the longest cuts took 0.41 to 0.62 s, against 1.4 to 3.7 s before, on three
replicas of one run, with twice as much work as cores. The state format changes.
