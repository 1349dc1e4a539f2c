# Static arrays escaped the memory limits

Status: fixed

**Found by** an independent model tester.

**How it showed.** A program with a static array of 300 MiB ran under `memory_limit = "128MiB"`, and under `ulimit -v 65536`.

**Cause.** `exec` mapped a program's segments without the check that `mmap` and `brk` make. That check looked at the thread's own
address space, which during an `exec` is still the old one.

**Fix.** The check goes by the space of the carrier that runs it, and each segment passes it. The `exec` fails with ENOMEM. Linux kills
the process at that point, but only because it has already given up the old program.

**Test.** `Limits.AProgramsStaticArraysCountToo` in `tests/process/limits_test.cc`.

**Cost.** The runtime version changes. A server that ran only by this gap needs a higher `memory_limit`.
