# A user at her quota filled the share through `/tmp`

Status: fixed

**Found by** a model tester.

**How it showed.** One upload to `/tmp` made another user's upload to `data` fail. `memfd_create` did the same.

**Cause.** Only `data` folders were counted, though scratch files share their volume.

**Fix.** Every mounted folder is counted, and a memory file counts as lying in `/dev/shm`.

**Wrong guesses and failed tries.** One limit for both would have locked a user at her quota out of any server that makes a file at log-on. So she has 1 MiB more in scratch, and the server's own user is not limited there.

**Test.** `WayRoundAQuota` in `tests/process/quotas_test.cc`.

**Cost.** Scratch files use up their owner's quota.
