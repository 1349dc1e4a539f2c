# Three kinds of save can still lose a file at a limit

Status: open

**Found by** a model tester.

**How it showed.** Over a quota, or beside a writer that fills the volume, each of these left neither version.

**Cause.** Each makes the same calls as something that must free its room.

| The save | Looks like |
|---|---|
| Writes nothing for over a minute, with its file open | A daemon that was started over its old log |
| Empties the file with `O_TRUNC`, closes it, and opens it again | `: > FILE`, to make room |
| Writes in full a file that was mostly holes | Making a disk image anew, which may be larger than the volume |

**Wrong guesses and failed tries.** Keeping the room for as long as the file was written to [held it for good](../saving-over.md#for-how-long). Letting such a file grow back
past the limit, after others have had the room, was not built: repeating that stores any amount.

**Test.** `KeepsItsRoomAcrossAPauseOrACloseAndForAnyHoles` in `tests/process/saving_test.cc`, which is expected to fail.
