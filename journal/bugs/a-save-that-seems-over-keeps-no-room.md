# A save that seems to be over can still lose a file at a limit

Status: open

**Found by** the fix of [three kinds of save](three-kinds-of-save-keep-no-room.md).

**How it showed.** A file is emptied and closed, others fill its room, and only then is it written. That fails at a quota, if they share it. So does a save that has trickled like a log for two minutes. On the volume it fails after an hour. It fails after a minute if the loans do not fit below the ceiling, as when the file is over an eighth of disks that are full. So does filling a sparse file that is longer than its limit could ever hold, or overwriting more shared blocks in place than fit below the ceiling. A save in place, as by `scp`, gets no room for holes: refusing its first write would refuse a plain overwrite. One through a descriptor that also reads, as an SMB or NFS client may open, looks like a database, and stops at shared blocks. Holes beyond their share of the loans keep no room. A move to another runtime ends all loans.

**Cause.** Up to the first write, these are the very calls of someone who empties a file to make room, or makes a disk image anew. On full disks, either the others never get that room, or the save cannot have it: the blocks do not exist twice. At a quota, either emptying a file frees nothing, or repeating this passes the quota. So no fix exists for those. The hour is a choice: it bounds the table of loans, and for how long a file that was once large can pass a limit.

**Wrong guesses and failed tries.** [The design](../saving-over.md#for-how-long) has them.

**Test.** `AClosedFileKeepsItsRoomThoughTheDisksCannotHoldItTwice` in `tests/process/saving_test.cc`, which is expected to fail.
