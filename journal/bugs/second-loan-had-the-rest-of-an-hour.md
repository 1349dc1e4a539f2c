# A file's second loan had only the rest of the first one's hour

Status: fixed

**Found by** a model tester, from reading.

**How it showed.** A file was emptied by name, written whole 45 minutes later, and emptied again at once. After 45 more minutes, on a full volume, writing it gave ENOSPC.

**Cause.** `Saves::begin` kept the count of idle minutes, since that also times the room of a larger version while a save is begun anew.

**Fix.** The count begins afresh if the file had regained all its blocks. If it had not, [the hour runs on](a-save-that-seems-over-keeps-no-room.md).

**Test.** `AFileThatWasWholeAgainGetsAWholeNewLoan` in `tests/process/saving_test.cc`.

**Cost.** None.
