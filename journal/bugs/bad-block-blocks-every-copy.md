# One bad block on the last disk blocked every rebuild and export

Status: fixed

**Found by** two independent model testers.

**How it showed.** The operator deleted the damaged file, as the manual says. The empty replicas still
waited after two minutes, and the group went on acknowledging writes with its files on one bad disk.

**Cause.** The deletion reaches the disk with the next checkpoint. Nothing asked for one, and the failing
copy [held back its commit](rebuild-source-commits-nothing.md).

**Fix.** A source that meets a bad block asks for a new checkpoint, at each failed attempt.

**Test.** `test_a_marked_last_disk_serves_and_is_copied_once_the_bad_file_is_deleted` in
`tests/cluster/test_recovery_last_copy.py`. The tester's rebuild now ends after 3.7 s.

**Cost.** Until the file is deleted, the source cuts a checkpoint about every 2 s while a peer keeps asking.
