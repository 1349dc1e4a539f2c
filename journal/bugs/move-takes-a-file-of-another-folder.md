# A folder's move can make a file of another folder stale, and free its lock

Status: open

**Found by** a model tester.

**How it shows.** An NFS client had `legal/contract` open and locked. While `sales` was being copied, the file got a hard link in `sales`, which was removed again.
After the move the client's write gave ESTALE, and a second client got the lock.

**Cause.** `FileSystem::add_name` counts a file for the folder of its newest name, and removing that name does not count it back. Closing goes by that count.
The last pass checks that every file of the folder is closed, but not that every closed file is in the folder.

**Untried fix.** Compare the folder's counted files with the number that the pass has found, and count anew if they differ.

**Test.** `test_a_move_leaves_a_file_of_another_folder_alone` in `tests/cluster/test_folder_move_counts.py`, an expected failure.
