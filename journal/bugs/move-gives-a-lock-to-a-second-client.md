# A folder's move gave a held NFS lock to a second client

Status: fixed

**Found by** a model tester.

**How it showed.** Two clients each added to a total under a lock, one before the move and one after. Both held it, no call failed, and one addition was lost.

**Cause.** Locks stayed in the old group, which went on renewing their leases. A lock file is never read or written, so it never gave ESTALE.

**Fix.** The runtime refuses to close a folder in which a range is locked, and refuses new locks in a closed one. The command waits some seconds for a moment without locks, both before it copies and when it closes. It then refuses, and names the file.

**Test.** `test_a_folder_does_not_move_from_under_a_lock` in `tests/cluster/test_folder_move_counts.py`.

**Cost.** A folder with a lock that is held for good cannot move until its program ends. A runtime of 0.7.0 cannot see locks, and the command warns until that server's next `restart`.
