# `init` split a folder that was bind-mounted twice

Status: fixed

**Found by** a model tester.

**How it showed.** One folder was mounted into two sftp jails, once read-only. After `init`, one user never saw the other's uploads, and could write.

**Cause.** The volume has no mounts, so the import made a copy for each name.

**Fix.** `init` refuses whatever has two names in the `data` folders. It also refuses a mount from outside, whose copy would go stale, unless it is given `--accept-stale-files`.
It names read-only and `noexec` mounts, as it does immutable files.

**Test.** `test_bind_mounts_are_neither_split_nor_emptied` in `tests/cluster/test_cover_leftovers.py`.

**Cost.** Jails cannot share a folder.
