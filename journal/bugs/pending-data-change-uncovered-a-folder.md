# A change of `data` that the server had not taken up emptied views and uncovered the folder

Status: fixed

**Found by** an independent model tester.

**How it showed.** `data` was replaced, and `restart` refused. Every view was empty, and the cover went, so `rsync --delete`
ruined both backups with exit 0. A host that booted between the edit and the `restart` also showed its stale files.

**Cause.** The runtime reported the configured folders that the volume holds, and not the volume's own list. After a boot,
the cover service mounted only on folders that are in the file.

**Fix.** The runtime reports the volume's record, which changes only once a start has mounted everything. The service also
accepts the folders in `NAME.covered`.

**Test.** `test_a_change_that_the_server_has_not_taken_up_uncovers_nothing` in `tests/cluster/test_cover.py`.

**Cost.** None.
