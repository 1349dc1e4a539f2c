# Full disks deleted rescued files for good

Status: fixed

**Found by** a model tester.

**How it showed.** Another program filled two hosts' disks for 10 s. Of 50 rescued files, 29 were deleted, though nobody was writing.

**Cause.** Rescued files were dropped while they exceeded the room beyond the limit, which follows the disks' present room.

**Fix.** None is ever dropped. What the disks' margin cannot hold of them counts as used.

**Test.** `LosesNoFileWhenTheDisksShrinkButRefusesWriters` in `tests/process/rescue_test.cc`.

**Cost.** Writers can get ENOSPC until the operator removes some, or the disks have room again.
