# One bad round file made the mirror overwrite all other rounds

Status: fixed

**Found by** a model tester.

**How it showed.** While the mirror ran, one `volume/round.N` went bad. Round 1 stayed listed, and none of its 20 documents was left on the disk.

**Cause.** The mirror made its sink, and then listed the rounds' blocks, which threw. The next attempt found a sink, and never told it what to leave alone.

**Fix.** A sink gets those blocks in its constructor. While a round cannot be read, they are all of the store. See [the design](../far-copy-damage.md).

**Test.** `EachRead.MayFailWithoutCostingARoundAndAllDamageIsNamed` in `tests/volume/rounds_test.cc`.

**Cost.** Until that file reads again or is deleted, the copy only grows. `status` says so.
