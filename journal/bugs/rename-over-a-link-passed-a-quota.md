# A rename over one of a file's names passed a folder's quota

Status: fixed

**Found by** a model tester, by reading.

**How it showed.** A user linked a large file within a full folder, and moved another from outside onto the new name. Repeating that stored any amount.

**Cause.** The replaced file was taken to free its room, though it had another name.

**Fix.** Only a last name does.

**Test.** `ReplacingOneOfAFilesNamesMakesNoRoomInItsFolder` in `tests/process/saving_test.cc`.

**Cost.** None.
