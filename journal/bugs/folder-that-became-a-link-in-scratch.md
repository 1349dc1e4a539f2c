# A `data` folder below `/tmp` started empty after it was renamed and linked

Status: fixed

**Found by** an independent model tester, through a test of something else.

**How it showed.** The operator renamed a `data` folder that lay below a scratch folder, left a link at the old path, and restarted with the new one in `data`.
It started empty, with a notice, and `restart` exited with 0. The manual's own test passed, since a refused start came first there.

**Cause.** The volume keeps a copy of each host folder that shows through a scratch folder. A listing dropped the copy if the host no longer had its name,
but not if the name had become a link or a file. The start asks a listing where the old path leads, and was told of a folder.

**Fix.** A listing looks again at each copy that the host does not list as a folder.

**Left.** A copy that the server has changed, or that has come through an upgrade, stays a folder. That was [fixed later](scratch-copy-hid-a-rename.md).

**Test.** The first restart of `test_folders_that_were_served_side_by_side_keep_their_own_files` in `tests/cluster/test_data_spellings.py`, which failed there before the fix.

**Cost.** None, unless the host's file system lists no types: then one remembered lookup for each copy.
