# A save in place left neither version

Status: fixed, but open where the program has read the file through the same descriptor

**Found by** a model tester.

**How it showed.** `scp` over a file with a hole, by a user over his quota, exited with 0 and left a mixture. On a full volume, so did an SMB or NFS client that opened a file to read and write, if a snapshot shared a part of it.

**Cause.** Only a write-only descriptor was taken for a save. It got no room for holes, and none was set aside for its shared blocks.

**Fix.** Its first write is [admitted like an emptying](../saving-over.md#saves-in-place), or refused with all that follow. [A part remains](a-save-that-seems-over-keeps-no-room.md).

**Test.** `SavesInPlaceLeaveEachFileOldOrNew`, `ASaveInPlaceKeepsTheRoomForItsHolesUntilItIsClosed` and `ASaveInPlaceThatHasBegunIsFinished` in `tests/process/saving_test.cc`.

**Cost.** Overwriting only the first blocks of a file, as `dd conv=notrunc` may, is refused if the whole file could not be saved. A write of under 4 KiB, or after a read, is not.
