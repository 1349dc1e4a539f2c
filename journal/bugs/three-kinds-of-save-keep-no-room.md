# Three kinds of save lost a file at a limit

Status: fixed

**Found by** a model tester.

**How it showed.** Over a quota, or beside a writer that fills the volume, neither version was left by a save that wrote nothing for over a minute, by `: > FILE; cat NEW >> FILE`, or by filling a file that was mostly holes.

**Cause.** Each makes the same calls as something that must free its room, so its claim ended, or was never made.

**Fix.** The room is [lent](../saving-over.md#for-how-long) instead. Others can use it, and the file can still grow back, past the volume's limit. Quotas keep it for a save that is open, and let a closed one return unless others have used it. A sparse file whose holes cannot be lent is not emptied. [A part remains](a-save-that-seems-over-keeps-no-room.md).

**Wrong guesses and failed tries.** Keeping the room for as long as the file was written to held it for good. Growing back past the limit was first rejected as unbounded. Holes were first lent all the room below the ceiling, so that two emptied disk images filled an empty volume.

**Test.** `KeepsItsRoomAcrossAPauseOrACloseAndForAnyHoles` and `AtALimit.*` in `tests/process/saving_test.cc`.

**Cost.** `volume_limit` can be passed, up to twice its size. A file that is emptied, kept open and not written holds its part of a quota. On full disks, only an eighth of their room is free at once when a larger file is emptied. The rest follows after a minute, or once the file is closed if that is later.
