# A folder's move brought a deleted file back

Status: fixed

**Found by** a model tester.

**How it showed.** One user had a file open, and another's deletion of it was confirmed. After the move anyone could read it again.

**Cause.** Samba unlinks at the last close. The sessions were ended after the last pass, in a closed folder, and were killed after 50 ms.

**Fix.** [The sessions end first](../a-move-is-a-disconnection.md), by SIGTERM alone, and the last pass follows.

**Test.** `test_a_move_under_load_leaves_what_a_disconnection_does` in `tests/cluster/test_folder_move_samba.py`.

**Cost.** The folder is closed for as long as those sessions take to end, and for up to two more searches of Samba's descriptors.
