# A repair gave the seat to a full machine

Status: fixed

**Found by** a model tester.

**How it showed.** A machine with 12 MiB free took a group of 40 MiB, and kept the seat without ever copying it.

**Cause.** Its offer went by the server's limit on files, which is never under 64 MiB.

**Fix.** The offer also needs the free space that a copy asks for, with the server's memory. A newcomer whose disk fills after the offer is still not replaced.

**Test.** `Capacity` in `tests/machine`.

**Cost.** None.
