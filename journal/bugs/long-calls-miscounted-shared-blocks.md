# Long calls asked for room for the wrong shared blocks

Status: fixed

**Found by** a model tester, who showed the first and suspected the second.

**How it showed.** On a full volume, `FALLOC_FL_ZERO_RANGE` of over 64 MiB of a file's own blocks gave ENOSPC if a snapshot shared another part of it. 0.5.0 got that right.
A clone of over 1 MiB into a mapped file, which must copy, stopped part way if a snapshot shared the blocks there.

**Cause.** `count_shared` counted the whole file, and the clone counted only holes.

**Fix.** Both go through `keep_room_to_rewrite`, which counts the shared blocks in the call's range, and keeps room for their copies or refuses.

**Wrong guesses.** The first try did so for a mapped source too, and refused clones that need no room: after their first turn they share a frozen version.
A zeroing that is killed was suspected of keeping its loan. That ends when the file is closed, or after a minute, unless the file has a claim for holes too, with which it then ends.

**Tests.** `ALongZeroingNeedsRoomOnlyForTheSharedBlocksInItsRange` and `ALongCloneThatCopiesOverSharedBlocksIsDoneWholeOrNotAtAll` in `tests/process/saving_test.cc`.
`AZeroingThatIsKilledLeavesNoLoanForLong` passed before too.

**Cost.** Such a clone to a file's start used to pass for a save in place, and could go past the limit. It is now refused before it changes anything.
