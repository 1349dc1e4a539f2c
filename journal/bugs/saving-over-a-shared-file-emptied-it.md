# Saving over a file that a snapshot or a clone shared left it empty

Status: fixed

**Found by** a model that read the manual, which listed it as a limit.

**How it showed.** On a full volume, `O_TRUNC` succeeded, freed nothing, and the first write gave ENOSPC.

**Cause.** Emptying a file asked for no room.

**Fix.** If the common room could not take the whole file again, the call first counts its shared blocks. It gives ENOSPC, with nothing changed, unless there is room for so many. That room is then kept for the file.

**Test.** `ASharedFileIsEmptiedOnlyIfThereIsRoomForItsCopy` and `RandomCalls` in `tests/process/saving_test.cc`.

**Cost.** Such a file cannot be emptied on a full volume, even to save fewer bytes. The count takes a log entry for each 32 MiB.
