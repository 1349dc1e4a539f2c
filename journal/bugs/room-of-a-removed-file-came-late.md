# A removed file's room came too late for the file that replaced it

Status: fixed

**Found by** a model tester.

**How it showed.** A file of 300 MiB had once been copied. It was removed, and `fallocate` of its successor gave ENOSPC. The index of a removed sparse file, and what a dropped snapshot held, came late in the same way.

**Cause.** The reaper gives room in advance only where it knows how much will be freed.

**Fix.** A call that meets ENOSPC while the reaper has work parks, and runs again after each log entry. A write does so rather than be short. A store to a mapping does the reaper's work itself.

**Wrong guesses and failed tries.** The call first waited for as long as the reaper had any work. A model tester had four threads clone a file and remove the copy, and a write then waited until they stopped. It now gives up after a second in which the volume's use has reached no new low.

**Test.** `ACallStopsWaitingIfNoRoomComes` in `tests/process/parking_test.cc`, and `RoomThatIsStillBeingFreedIsWaitedFor` in `tests/process/saving_test.cc`.

**Cost.** On a volume that really is full, ENOSPC comes only once the reaper has stopped bringing room: up to a log entry for each 4 MiB that was removed, and a second.
