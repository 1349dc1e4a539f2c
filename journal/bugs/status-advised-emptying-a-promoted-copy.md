# After a forgotten drill, `status` advised emptying the only copy

Status: fixed

**Found by** a model tester.

**How it showed.** Two folders of a drill were left, and served its files. The line of the promoted replica alone said to empty the state folder.

**Cause.** The advice took the group that serves for the right one.

**Fix.** It says that a replica which has just been promoted or restored is the only copy, even if the others serve, and to look at both groups before emptying anything. Nothing on the disks tells which of two groups the operator wants.

**Test.** `test_the_way_back_spares_another_groups_folder_and_status_the_promoted_one` in `tests/cluster/test_far_copy.py`.
