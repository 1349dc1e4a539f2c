# A save could not overwrite itself after a snapshot or a clone

Status: fixed

**Found by** reading the code.

**How it showed.** On a full volume, a save that went back over more than 1 MiB of what it had written got ENOSPC if a snapshot had come in between. After a clone, one block was enough.

**Cause.** Those blocks had become shared, and the claim covered only holes.

**Fix.** A file with a claim may copy its shared blocks up to the volume's [ceiling](../saving-over.md#how-loans-are-bounded).

**Test.** `ASaveCanOverwriteItselfAfterASnapshotOrAClone` in `tests/process/saving_test.cc`.

**Cost.** The volume may pass its limit by those copies.
