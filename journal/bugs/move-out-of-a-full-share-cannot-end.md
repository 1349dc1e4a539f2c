# A folder's move out of a full NFS share could not end

Status: fixed

**Found by** a model tester.

**How it showed.** The source's share was at its quota. The move failed after the switch, with the folder closed there, and no command could end that.

**Cause.** The source made its referral to the target only after the switch, and had no room for it.

**Fix.** `apply` makes each group's referrals to all the others. A move makes those that are missing before it begins, and is refused if it cannot.

**Test.** `test_a_move_out_of_a_full_share_leaves_the_folder_open` in `tests/cluster/test_folder_move_counts.py`.

**Cost.** A folder for each other group. If a group is added while a share is full, that quota must be raised a little before a folder can move to it.
