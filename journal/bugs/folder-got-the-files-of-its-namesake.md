# A `data` folder was served another's files, if that had once had its name

Status: fixed, before any release had it

**Found by** an independent model tester, reading [the record of spellings](respelled-after-its-link-was-gone.md).

**How it showed.** A folder moved from `old` to `new`. Later `old` was made afresh, and served beside `new` with files of its own. Then `data` became `new` alone,
and then `old` alone. The server read the files of `new` at `old`, and those of `old` were put under the other name. A link that is pointed at a new disk leads to the same record.

**Cause.** `new` kept `old` among its places for good, and the folder that was served last wins a place.

**Fix.** Folders that are served together are different ones. So each start takes from each the earlier places that another now has (`note_served` in `volume/spellings.h`).

**Rejected without a try.** Letting a folder's own files always win would serve a stale copy after a real respelling.

**Tests.** `test_folders_that_were_served_side_by_side_keep_their_own_files` in `tests/cluster/test_data_spellings.py`, which failed before the fix,
and `Spellings.FoldersThatWereServedTogetherStayApart`.

**Cost.** None.
