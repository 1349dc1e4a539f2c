# `status` said "protected" while state disks had failed

Status: fixed

**Found by** a model tester, with `--log` and a light load.

**How it showed.** Two state disks failed with EIO or turned read-only. `status` said "protected", and the primary's crash then stopped the group.

**Cause.** With the log on its own device, only a probe writes to the state disk between checkpoints. It timed its write, and ignored the result.

**Fix.** A write that fails counts as one that has not ended, so the disk shows as stuck until a write succeeds. A full disk has its own report.

**Test.** `FolderProbe.AFolderThatRefusesWritesIsOverdueUntilItTakesOne`.

**Cost.** None.
