# A newcomer on a copy of a live replica's folder ousted that replica

Status: fixed

**Found by** a model tester, before the seats were released.

**How it showed.** A newcomer was started at a new address on a copy of c's state folder, and nobody asked for a move. It ousted c in 3 runs of 3. With b and a second gateway away, a serving group went down.

**Cause.** Its address differed from the one in the copied note, which counts as an edit. Without a seat it could hear of no primary, so after 500 ms it moved its own seat as if c were dead.

**Fix.** A folder that is not its seat's holder drops the wish to move that seat, and waits like an empty one. It keeps the wish if its file moves another seat too, since a group that is restored at new addresses has nobody else to seat it.

**Other options.** Holding back when a roll call finds a primary fails if the copy reaches nobody in its first half second. Never letting a copy move its seat would strand the restored group.

**Later.** A copy whose file also moved a peer still acted on it. It now [needs the other two disks' word](edit-made-a-second-majority.md).

**Test.** `ACopiedFolderDoesNotMoveTheSeatOfItsOriginal` in `tests/replica/seating_test.cc`, which failed before.
