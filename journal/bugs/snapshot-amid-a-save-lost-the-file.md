# A snapshot amid a save on a full volume lost both versions

Status: fixed

**Found by** a model tester.

**How it showed.** A zip file was saved over one of the same size. The writer went back to fill in a header, and got ENOSPC.

**Cause.** The snapshot shared what had been written so far. Only the last block could be copied beyond the limit.

**Fix.** Each snapshot lets the saves that are under way copy 256 blocks, in equal shares.

**Wrong guesses and failed tries.** With no bound, saves that are left open could store the volume's size again for each snapshot.

**Test.** `ASaveCanGoBackToItsHeaderAfterASnapshot` in `tests/process/saving_test.cc`.

**Cost.** The volume can pass its limit by 1 MiB for each snapshot. A save that overwrites more than its share still meets ENOSPC.
