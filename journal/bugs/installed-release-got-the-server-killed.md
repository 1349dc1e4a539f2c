# Installing another release under running replicas got a healthy server killed
Status: fixed

**Found by** two independent model testers.

**How it showed.** Other programs were installed, and no node restarted. Once both backups had had to start their runtimes again, the group
killed the primary's server, "because a restore kept taking down b and c: the runtime exited with status 1".

**Cause.** Each start ran whatever was then at that path. It refused the channel and exited with 1, which counted as a death in a restore.

**Fix.** A replica opens the runtime's program as it starts, and runs that descriptor; the runtime's own second `exec` goes through
`/proc/self/exe`. The runtime also writes its release into the channel before anything else, since equal sizes of the channel prove nothing. One
that speaks or ends without that is unfit, and no witness. That covers a program that was overwritten in place.

**Tests.** `test_installing_another_release_changes_nothing_for_running_replicas` in `tests/cluster/test_deaths_blameless.py`, and
`Launcher.ReportsAnExitOnce`.

**Cost.** A replaced program's disk space is held until the replica restarts.
