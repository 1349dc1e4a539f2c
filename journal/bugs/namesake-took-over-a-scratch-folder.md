# A user of the host could take over the server's closed scratch folder
Status: fixed

**Found by** a model tester.

**How it showed.** The server kept a secret in root's folder of mode 0700 in `/dev/shm`. On the host that folder was empty, and was cleaned away. A
plain user made one of that name. The server's became hers, with its files.

**Cause.** A scratch folder followed whatever had its name on the host.

**Fix.** It ignores a folder that is not the one that it last followed, if a third user owns it and others could have made it. Neither its permissions
nor its files show, and `status` has a note. A mere copy with no files still follows.

**Test.** `HostFiles.AScratchFolderFollowsAChangeOfOwnerButNoNamesake` in `tests/process/host_files_test.cc`.

**Cost.** If such a folder has different owners on the three hosts, the server keeps the first.
