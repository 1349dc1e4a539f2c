# A snapshot amid a save on a full volume lost both versions

Status: fixed

**Found by** a model tester.

**How it showed.** A zip file was saved over one of the same size. The writer went back to fill in a header, and got ENOSPC.

**Cause.** The snapshot shared what had been written so far. Only the last block could be copied beyond the limit.

**Fix.** A save that is under way may copy shared blocks up to the volume's [ceiling](../saving-over.md#how-loans-are-bounded).

**Wrong guesses and failed tries.** With no bound, saves that are left open could store the volume's size again for each snapshot. The first fix gave out 256 blocks at each snapshot.

**Test.** `ASaveCanGoBackToItsHeaderAfterASnapshot` in `tests/process/saving_test.cc`.

**Cost.** The volume can pass its limit that far. At the ceiling, such a save still meets ENOSPC.
