# A backup that keeps to one file system lacks the group's files

Status: open

**Found by** a model tester.

**How it shows.** A job that saved `/` with `--one-file-system`, or took a snapshot of the disk, goes on succeeding after `init`. It now finds each `data` folder empty.

**Cause.** A cover is a mount, and has a device number of its own.

**Why no fix exists.** The kernel gives that number, and a FUSE server cannot change it. Only real files on the host's disk would be found.
Those would be a second copy, which is stale whenever its host is cut off. That is the loss that covers were made to end.

**How to avoid it.** Name each `data` folder in the job. Since 0.7.0, `init` ends by listing them, and `doctor` says so of each.

**Test.** `test_a_backup_that_keeps_to_one_file_system_has_the_files` in `tests/cluster/test_cover_leftovers.py`, an expected failure.
