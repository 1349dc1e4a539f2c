# A folder's move left a new folder without its access list

Status: fixed

**Found by** a model tester.

**How it showed.** With twenty requests at a time, a folder that was being made arrived with no stored list. Another user could then delete files in it.

**Cause.** Closing stopped smbd between its `mkdir` and its storing the list, and the process was then killed.

**Fix.** [The sessions end first](../a-move-is-a-disconnection.md). smbd takes SIGTERM between requests, and the last pass starts only when none has a descriptor in the closed folder.

**Test.** `test_a_move_under_load_leaves_what_a_disconnection_does` in `tests/cluster/test_folder_move_samba.py`.

**Cost.** As for [the deleted file](move-brings-a-deleted-file-back.md).
