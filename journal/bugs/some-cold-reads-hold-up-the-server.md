# Some cold reads hold up the whole server

Status: fixed in part

**Found by** reading the code.

**How it showed.** `fstat`, a descriptor's attributes, `getcwd`, reading into a mapping, starting a program, and faults in code or in private, writable mappings all waited for the disk on the server's one thread.

**Cause.** They did not ask whether their blocks were warm.

**Fix.** The calls now [park](../parked-reads.md). For those faults, `execve` and `mmap` first park on up to 64 MiB of the file.

**Left.** Such a fault beyond that, or after its page has left the cache. The runtime itself touches those pages, at moments that differ between replicas, so a thread's fault there
is not the same on all, and must decide nothing. Parking on the whole file would not help for a page that leaves later. [Three rarer reads](../../docs/files.md#cold-files) were not tried.

**Test.** `Calls/Parking.*` in `tests/process/parking_test.cc`. `ParkedFaults.IncludeThoseInAPrivateMapping` is expected to fail.

**Cost.** A thread that maps a cold file privately waits for up to 64 MiB of it, though it may need less.
