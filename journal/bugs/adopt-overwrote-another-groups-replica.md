# `--adopt` overwrote the replica of another group

Status: fixed

**Found by** a model tester.

**How it showed.** Given the wrong path, it deleted that replica's log and files, and exited with 0.

**Cause.** It never read the folder's file `group`.

**Fix.** It refuses a folder that names another group, as a replica does.

**Test.** `test_the_way_back_spares_another_groups_folder_and_status_the_promoted_one` in `tests/cluster/test_far_copy.py`.
