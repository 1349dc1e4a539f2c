# A host file that hangs on the primary stalls the group

Status: open

**Found by** an independent model tester.

**How it shows.** A server with one thread reads a host file whose disk hangs on the primary alone. Nobody is
answered, nobody takes over, and `status` says "protected".

**Cause.** The host is asked once, with no deadline, and the wait is no part of the replica's condition.

**Tried.** Nothing yet. Other files [no longer wait behind it](slow-host-file-blocked-all-others.md). The age of the
oldest request should count as a disk's wait, with a back-off for a path that hangs on every host.

**Test.** `test_a_host_file_that_hangs_on_the_primary_is_read_elsewhere` in `tests/cluster/test_known_issues.py`, an
expected failure.
