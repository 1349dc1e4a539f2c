# Writes to a `data` folder were dropped if a link led it under `logs`

Status: fixed

**Found by** an independent model tester. `data` named `/data`, a link to `/var/log/redis`. Redis answered
SAVE with OK, and the file was in no export and could not be read back. A link with a longer name worked.

**Cause.** Folders were mounted in the order of the length of their names as written, so `/var/log` came
later and hid the `data` folder.

**Fix.** The runtime first finds where each folder leads, and orders them by that. In the same place, `data`
lies on top of `logs`. A folder that is spelled as inside a `data` folder is placed by its spelling, since the
host's copy of the outer one is stale.

**Test.** `test_data_folders.py::test_a_linked_data_folder_is_not_hidden_by_logs`.

**Cost.** Each folder's path is walked twice at a start, the second time from the cache.
