# A long command line failed at half its limit

Status: fixed

**Found by** a model tester.

**How it showed.** `rm spool/*` with 30,000 files gave "Argument list too long", though `getconf ARG_MAX` said 2 MiB.

**Cause.** The runtime allowed 1 MiB for the arguments, and another for the environment.

**Fix.** As on Linux, the two share a quarter of the stack's soft limit, but at least 128 KiB and at most 6 MiB. The program's path and a script's interpreter count too.

**Test.** `ACommandLineMayTakeAQuarterOfTheStacksLimit` in `tests/syscalls/process_test.cc` searches for the longest line that fits, on Linux and under the runtime, for three limits. They must agree to the byte.

**Cost.** A server that has lowered its stack's limit below 4 MiB gets less room than before, as it would on Linux.
