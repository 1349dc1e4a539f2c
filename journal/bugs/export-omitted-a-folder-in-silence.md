# An export left out a folder in silence, after a start with an older `data` list

Status: fixed

**Found by** a review, and then reproduced.

**How it showed.** A replica whose file lacked one folder started the server. Exports then lacked that folder, with exit 0.

**Cause.** An export takes the folders that the server was last started with.

**Fix.** It names every former folder that has files. One that the local configuration lists counts as a loss. Exporting
it was rejected without a try, since it may be the stale second copy of a linked folder.

**Test.** `test_an_export_says_that_an_older_list_has_cost_it_a_folder` in `tests/cluster/test_data_folders.py`.

**Cost.** None.
