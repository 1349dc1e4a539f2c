# A file that had only been copied gave EIO in a view

Status: fixed

**Found by** a model tester.

**How it showed.** A backup job had a file open. `cp` cloned it, and the view's replica crashed. The rest could not be read.

**Cause.** A clone moves the blocks to the pool. That changes the hashes by which a view knows that a file is the same. So did a change of its quota folder.

**Fix.** The quota folder no longer counts. An open file whose checkpoint is gone, and which now shares blocks, goes on if its size and its times of birth and change are as they were.

**Rejected without a try.** Judging every file by its times. Those of a file that a crowd maps lag by up to 0.25 s, so two checkpoints that close together could be mixed.

**Test.** `test_a_file_that_was_only_copied_stays_readable` in `tests/cluster/test_mount.py`.

**Cost.** None.
