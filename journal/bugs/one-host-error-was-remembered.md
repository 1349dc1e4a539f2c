# One failed `opendir`, `readdir` or `getxattr` on the host was believed for good

Status: fixed

**Found by** an independent model tester, with a FUSE mount that fails one request.

| Failed once | The server then had |
|---|---|
| `readdir` | An empty folder, whose files gave ENOENT |
| `opendir` | EIO from every listing |
| Reading an access list | A file without its list, open to a user whom that shut out |

**Cause.** The host took a null from `readdir` for the end, and any error of `getxattr` for "no list". The runtime
forgot passing errors of lookups and of files' content, each in its own place, but not of listings. The recheck saw
no change, since the folder had none.

**Fix.** The host passes the errors on. The cache has one list of errors that last; any other fails the call that
finds it and is dropped, or is dropped at the next recheck. Scratch folders no longer take such an error for an
empty folder, so `rmdir` cannot remove one that has host files, and a new `data` folder is not admitted on it.

Two callers still go on without an answer: the way to a mount, and following a scratch folder's permissions. A bad
host disk must not keep the server from its own files. They leave the error in the cache. If they dropped it, each
restart of the call would ask again about every such folder before it on the path.

**Test.** `test_host_files.py::test_a_hosts_error_fails_one_call_and_is_forgotten`.

**Cost.** While a host's scratch folder gives errors, the server cannot make new names in it.
