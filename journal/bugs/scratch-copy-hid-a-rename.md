# A renamed `data` folder started empty if the server had written beside it in `/tmp`

Status: fixed

**Found by** the notes of [an earlier fix](folder-that-became-a-link-in-scratch.md). An independent model tester reproduced it.

**How it showed.** `data` was `/tmp/old/db`, and the server had also written `/tmp/old/pid`. The operator renamed `old` to `new`, left a link, and restarted with `/tmp/new/db`.
It started empty, and `restart` exited with 0.

**Cause.** A start asks where each folder that has left `data` now leads, and asked as the server would. The volume's copy of `/tmp/old` rightly stays, since it holds the server's file, and so it hid the host's link.
A copy that has come through an upgrade stays too.

**Fix.** The server's answer is then followed on the host alone, and both places count. If the host has nothing there, the folder has vanished, as it would have outside scratch, and a new one that would start empty is refused.

| Rejected without a try | Why |
|---|---|
| Ask only the host | The server may have made a link on the way itself |
| Drop the copy | It has the server's files |

**Left.** Only the old path is followed so. A *new* path through such a stale copy leads where the server sees it lead.

**Test.** `test_a_rename_is_seen_through_a_scratch_folder_that_the_server_changed` in `tests/cluster/test_data_spellings.py`, which failed before the fix. The case after an upgrade takes the same code, and was not tried.

**Cost.** A few lookups, at a start that changes `data`.
