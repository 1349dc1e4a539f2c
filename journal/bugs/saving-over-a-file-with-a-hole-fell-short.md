# Saving over a file with a hole, or after allocating it, fell short

Status: fixed

**Found by** a model tester.

**How it showed.** Over a quota, 4,000,000 bytes were saved over a file that had a hole of 20,000, and 3,981,312 were left. A save that allocated its room past the end, and then cut the file again, left none.

**Cause.** A claim had only the blocks that lay within the file's size.

**Fix.** Emptying a file also keeps room for its holes, or is refused. That room is [lent](three-kinds-of-save-keep-no-room.md) if they are over half of it. A second cut gives the claim back what it had spent.

**Test.** `AFileWithSomeHolesIsEmptiedOnlyIfThereIsRoomForThem` and `WorksUnderALoweredLimitAndWithWhatItHasAllocatedCutAgain` in `tests/process/saving_test.cc`.

**Cost.** Such a file cannot be emptied at a limit. It can be removed.
