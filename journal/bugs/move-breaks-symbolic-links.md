# A folder's move broke symbolic links that Samba follows

Status: fixed

**Found by** a model tester.

**How it showed.** An absolute link within the folder, and a link to it from another folder, led nowhere afterwards. The command said nothing.

**Cause.** A link's text is copied, each group has another `files`, and Samba follows links only within its own share.

**Fix.** Before it copies, the command searches the share in a checkpoint for a link that works now and would not then. It refuses, and names the link.

**Test.** `CrossingLinks` in `tests/shares/shares_test.cc`, and `test_a_move_that_would_change_rights_or_break_a_link_is_refused` in `tests/cluster/test_folder_move_samba.py`.

**Cost.** An SMB move first lists every directory of the source's share, at a backup and while the folder is open. A link that is made later in the move is not seen.
