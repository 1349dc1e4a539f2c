# A file that was first saved at the quota was open to everyone

Status: fixed

**Found by** a model tester.

**How it showed.** With Windows access lists, a save in a private folder failed at the quota. The user made room and saved again, and others could read the file.

**Cause.** The empty file was made, but `smbd`, as root, got EDQUOT for `security.NTACL`. Samba leaves such a file, and takes a missing list to allow all. A full volume did the same.

**Fix.** With `CAP_SYS_RESOURCE`, adding an attribute outside `user.*` passes every quota. For an empty file it passes the volume's limit too, and for any other it draws on root's reserve. The block is counted, and no file is made over a quota.

**Wrong guesses and failed tries.** Refusing to make a file where no block is left would not be enough: another writer can take the last one between the two calls.

**Test.** `ANewFileHasItsAccessListOrIsNotMade` in `tests/process/saving_test.cc`.

**Cost.** A user or a folder may be over its quota by such lists.
