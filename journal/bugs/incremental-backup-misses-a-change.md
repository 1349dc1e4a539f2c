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

An independent model tester then lost changes with `tar *`, with named files, and with `exec tar` after a glob. So a
program's first lookup does the same, and a program is known by its thread, name and start. For half a second after that,
the kernel may remember nothing, or the next program would be answered from its memory. Catching up once for each
process group was built first ("Refuse stale names of data folders, and say what exports and upgrades leave out"). It
spares scripts that run a program for each file, but a shell's glob and its `tar` are one group.

A daemon whose thread had read the view under a minute before its job still got the old version. A pause of half a second now begins a new job
(`test_a_daemons_next_job_misses_no_change`). Time in which the view works does not count, or each wait for a checkpoint would cause the next.
A slow reader of files that keep changing costs more checkpoints.

The kernel still answered by itself for a file that a program had just looked at. That has [its own page](a-view-answered-a-new-job-from-the-kernels-cache.md).

**Test.** `tests/cluster/test_mount_guards.py::test_an_incremental_backup_misses_no_change`, and the
two before it.

**Cost.** Each new program asks the group. If [what it looks at](views-waited-for-each-program.md) has changed, that costs a backup a checkpoint, and the view's
readers wait for that and for up to 0.5 s.
