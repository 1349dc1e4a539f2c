# A save that grew at a limit lost both versions

Status: fixed

**Found by** a model tester.

**How it showed.** A user at her quota, or on a full volume, added 8 KiB to a document and saved it. The file was emptied, the write stopped at the old length, and the document had lost its end.
Linux does the same, but the manual promised better.

**Cause.** The emptied file kept as much room as it had had. No rule for room can know the new size.

**Fix.** [The old version is kept](../old-versions.md), and gets a name in `.snapshots/rescued` when the file is refused room.

**Tests.** `tests/process/rescue_test.cc`, and `test_an_smb_save_that_grows_at_the_limit_is_rescued` in `tests/cluster/test_quotas.py`.

**Cost.** The disks also hold what was emptied in the last hour.
