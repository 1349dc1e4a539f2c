# `upgrade`, run again beside an empty folder, kept the group down
Status: fixed

**Found by** a model tester.

**How it showed.** A disk was replaced between the upgrade and the first start, and `upgrade` was run again on all three. Two said "already upgraded". The third waited for them for an hour, and its replica then refused the folder.

**Cause.** A finished upgrade announced nothing. And the old replica had stamped the empty folder as its release's.

**Fix.** An `upgrade` that has nothing to do announces that for 3 s. One that gives up on a folder that was empty, and has received no files, empties it again.

**Test.** `test_a_folder_that_is_emptied_after_the_upgrade_stays_so` in `tests/cluster/test_upgrade.py`.

**Cost.** Those 3 s.
