# A view of one path showed its top folder's attributes to anyone
Status: fixed

**Found by** a model tester.

**How it showed.** The folders above `--path` kept a user out of the view, but she could read the `user.*` attributes of its top.

**Cause.** Only look-ups and listings passed those folders' guards.

**Fix.** Reading and listing attributes pass them too. The top's owner, mode and access list stay visible, as any mount point's are.

**Test.** `test_the_folders_above_a_views_top_still_guard_it` in `tests/cluster/test_mount_guards.py`.

**Cost.** None.
