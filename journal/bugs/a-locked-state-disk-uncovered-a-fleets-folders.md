# A fleet's machine left its folders uncovered until its state disk was mounted

Status: fixed

**Found by** a model tester.

**How it showed.** After a boot with that disk locked or late, the manual's rsync job exited with 0, and emptied the backup.

**Cause.** The applied file and the list of covered folders were both on the state disk, and a boot does not wait for a disk with `nofail`.

**Fix.** The list has a second copy beside the configuration.

**Test.** `test_a_boot_covers_what_was_covered_without_the_state_disk_or_the_replica` in `tests/cluster/test_cover.py`.
