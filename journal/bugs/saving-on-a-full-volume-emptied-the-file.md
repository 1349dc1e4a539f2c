# Saving over a file on a full volume failed, and left it empty

Status: fixed

**Found by** an independent model tester. Uploads filled the volume and the server wrote 1 MiB in `/tmp`. `sftp put`
of a new version of a document, of the same size, then failed and left 0 bytes.

**Cause.** The client opens with `O_TRUNC`. Whatever was freed first paid off other folders' use of the reserve.

**First try.** Tell the reserves which account freed the blocks, and send them to the common part. The tester's
case still failed. Any other writer can take from the common part between the cut and the write, and while use is
above the common limit there is nothing in it to take.

**Fix.** On a full volume, what is cut from a file is kept for its account, and counts as used, until the file is
closed or a minute passes without use. It is the account's and not the file's, so emptying an open log still makes room
in its folder at once. A removal also no longer pays others' debts, if its own account has drawn.

**Tests.** `reserves_test.cc`, and `test_full_volume.py::test_files_on_a_full_volume_can_be_saved_over_and_zeroed`.

**Cost.** Other folders wait up to a minute for room that was cut from a file that stays open.
