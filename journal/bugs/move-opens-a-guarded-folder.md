# A folder's move opened it to users whom the top of its share kept out

Status: fixed

**Found by** a model tester.

**How it showed.** The source's `files` admitted one Unix group, and the target's was as `apply` had made it. After the move, anyone read the folder.

**Cause.** Nothing compared the two groups.

**Fix.** A move is refused unless the same users can pass through the top of each share and the folders above it, and the share has the same permissions in both. It is also refused if the target's top lets other users write, if Samba's identities differ, or if the target's Ganesha has yet to read its list of clients. Copying the rights was rejected, since it would open or close the target's other folders.

**Test.** `test_a_move_that_would_change_rights_or_break_a_link_is_refused` in `tests/cluster/test_folder_move_samba.py`.

**Cost.** Groups that differ on purpose cannot exchange folders until they are made alike.
