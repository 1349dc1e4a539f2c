# A short clone freed the room of another call

Status: fixed

**Found by** reading the code.

**How it showed.** A clone of one block into a mapped file gave up the room that a long zeroing of that file had kept for its shared blocks.

**Cause.** Every clone that could not share ended that room, though only a long one keeps any.

**Fix.** A clone remembers whether it has kept some.

**Test.** `AShortCloneLeavesAnotherCallsRoomAlone` in `tests/process/saving_test.cc`.

**Cost.** None.
