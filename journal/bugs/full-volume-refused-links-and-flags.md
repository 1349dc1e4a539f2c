# A full volume refused SFTP's rename, and deleting a read-only file

Status: fixed

**Found by** a model tester.

**How it showed.** SFTP's standard rename failed. With a snapshot, SMB could not clear a file's read-only flag, and so not delete it.

**Cause.** The first is a link and an unlink, and any link was refused. The second replaces a `user.*` attribute that the snapshot keeps.

**Fix.** A link is refused only if it needs a block. Such an attribute may be replaced up to the ceiling.

**Test.** `AFullVolumeTakesALinkAndAChangedFlag` in `tests/process/saving_test.cc`.

**Cost.** None.
