# A folder's move made a file of another folder stale, and freed its lock

Status: fixed

**Found by** a model tester.

**How it showed.** An NFS client had `legal/contract` open and locked. While `sales` was being copied, the file got a hard link in `sales`, which was removed again. After the move the client's write gave ESTALE, and a second client got the lock.

**Cause.** A file counts for the folder of its newest name, also once that name is gone, and closing goes by that count. The last pass checked that every file of the folder was closed, but not that every closed file was in the folder.

**Fix.** Each pass compares the folder's count of files, less those without a name, with the number that it has found. If the count is higher, the folder is opened and counted anew. That also covers a subfolder that has just been renamed out of it.

**Test.** `test_a_move_leaves_a_file_of_another_folder_alone` in `tests/cluster/test_folder_move_counts.py`.

**Cost.** Such a file's users wait for one pass.
