# A host file that hung on the primary stalled the group

Status: fixed

**Found by** an independent model tester.

**How it showed.** A server with one thread read a host file whose disk hung on the primary alone. Nobody was
answered, nobody took over, and `status` said "protected".

**Cause.** The host was asked once, with no deadline, and the wait was no part of the replica's condition. Readiness was
a list of symptoms, none of which asked whether requests got anywhere.

**Fix.** Every replica knows the server's open questions. A backup tries one that is 200 ms old on its own host, and the
primary hands over after 700 ms to a backup that got an answer. So a path that hangs on every host moves nothing.
The wait is part of [one judgement](../../src/replica/README.md#health), together with the server, the disk and
whether commits and output advance. `ServiceWatch` replaces the watch on replication alone.

**Not built.** Handing over on the wait alone, with a back-off: it would pause clients again and again for a dead mount.
Failing the call after a deadline: the server would get an error that no host gave.

**Test.** `test_a_file_that_hangs_on_the_primary_is_read_elsewhere` and
`test_a_file_that_hangs_everywhere_shows_and_moves_nothing` in `tests/cluster/test_host_files.py`, and
`test_a_primary_that_commits_nothing_is_down_whoever_asks` in `tests/cluster/test_bad_paths.py`.

**Cost.** A slow host file is read on all three hosts. A server that spends 1.5 s in one entry makes the group `down`
meanwhile, where it was `degraded`.
