# A save that looks like something else can still lose a file at a limit

Status: open

**Found by** the fix of [three kinds of save](three-kinds-of-save-keep-no-room.md).

**How it showed, and why.** Until the old content has gone, each of these makes the very calls of something that must be treated otherwise. So no fix exists for the first three.

| The save | Looks like | What would have to give |
|---|---|---|
| The file is emptied and closed, others fill its quota, and only then is it written. Or it trickles for two minutes | Making room, or a log | Either emptying a file frees nothing, or repeating this passes the quota. The second was built, and undone |
| The same on full disks, over a minute later, with a file of over an eighth of their room | The same | The blocks do not exist twice |
| It is [in place](save-in-place-left-neither-version.md), and meets holes, or more shared blocks than fit below the ceiling | A database or a disk image whose header changes | Those would be refused while they have room |
| It returns to a closed file on a full volume after an hour, which runs on if it is begun anew | Making room | The hour is a choice. It bounds the table of loans, and for how long a file that was once large can pass the limit |
| It fills a sparse file that is longer than its limit could hold, or whose holes exceed their share of the loans | Making a disk image anew | One emptied image would fill the volume |

A snapshot amid a save needs room below the ceiling, and a move to another runtime ends all loans.

**Wrong guesses and failed tries.** [The design](../saving-over.md#for-how-long) has them.

**Test.** `AClosedFileKeepsItsRoomThoughTheDisksCannotHoldItTwice` in `tests/process/saving_test.cc`, which is expected to fail.
