# An incremental backup of a view missed a change for good

Status: fixed

**Found by.** An independent model tester.

**How it showed.** A client changed a file, and `tar --listed-incremental` started a second later and saw the
old version. The next job saw the new one, with times from before the last job's start, and passed it over.

**Cause.** A view served its version until that was `--max-age` old.

**Fix.** A thread's first listing, and its first after a minute without one, waits for a version that has
every acknowledged write, or fails with EIO. Two other ways were weighed and not built. Refreshing after a
pause in reading fails whenever something else is reading. Showing later change times gives times that are not
the server's, and does nothing for jobs that go by the time of modification.

**Left.** A job that lists no folder, or a daemon whose same thread listed one under a minute before the job
began, still gets what is up to `--max-age` old.

**Test.** `tests/cluster/test_mount_guards.py::test_an_incremental_backup_misses_no_change`.

**Cost.** Each new `ls` asks the group. If files have changed it costs a backup a checkpoint, and the view's
readers wait for that and for up to 0.5 s. Not measured under load.
