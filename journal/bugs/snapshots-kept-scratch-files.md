# Snapshots of a full share used up the room for log-ons

Status: fixed

**Found by** a model tester.

**How it showed.** After 18 snapshots of a full volume, each SMB log-on was reset.

**Cause.** A snapshot kept all that unmapped scratch files lost, though nobody could reach it. Each session leaves such a file.

**Fix.** The scratch folders are marked as seen by no snapshot, and what is made in them inherits that. The one function that adds a name takes the mark away, and a rename does so for all below a directory.

**Wrong guesses and failed tries.** Asking where a file lies when it changes was dropped on paper. A file in a directory that was moved from `data` would have been taken out of the snapshots that show it.

**Test.** `KeepScratchFilesOnlyOnceTheyAreMovedToData` in `tests/process/quotas_test.cc`.

**Cost.** Moving a folder from scratch to `data` visits all its inodes. With over 65,536 names it gives EXDEV.
