# A move out of an NFS share that is at its quota can neither end nor be given up

Status: open

**Found by** a model tester.

**How it shows.** A group's `files` was at its quota, so a folder was moved to a new group. The command failed with "Disk quota exceeded", after the target had taken the folder.
The folder stayed closed in the source, whose clients waited. Running the move again, giving it up and `namespace apply` all failed.

**Cause.** The source makes its referral to the target only in step 5, in `Keeper::make_link`, unless the target already has a folder. That referral is a directory in `files`, and the quota binds root too.

**Untried fix.** Make the referral before closing the folder, or have `apply` make one for every group.

**Test.** `test_a_move_out_of_a_full_share_leaves_the_folder_open` in `tests/cluster/test_folder_move_counts.py`, an expected failure.
