# A folder's move took its hard-linked files out of its quota

Status: fixed

**Found by** a model tester.

**How it showed.** After a move, no file with two names counted for the folder's quota, so it grew to 10 MiB under a limit of 6.

**Cause.** The quota was set while each such file still had a name in the arrival's `links`. The count reached that name last.

**Fix.** Those names are removed before the quotas are set.

**Test.** `test_a_moved_folders_quota_counts_files_with_two_names` in `tests/cluster/test_folder_move_counts.py`.

**Cost.** None.
