# A folder's move takes its hard-linked files out of its quota

Status: open

**Found by** a model tester.

**How it shows.** A folder with a quota of 6 MiB held 4 MiB in files with two names each. After `namespace move`, `quota list` showed 12 KiB, and the folder could grow to 10 MiB.

**Cause.** `Transfer::copy_quotas` sets the quota while each such file still has a name in the arrival's `links`. The count reaches that name last, and so counts the file for the `state` folder.
Nothing counts it again when that name goes, and a look-up mends only files with one name.

**Untried fix.** Remove `links` before setting the quotas.

**Test.** `test_a_moved_folders_quota_counts_files_with_two_names` in `tests/cluster/test_folder_move_counts.py`, an expected failure.
