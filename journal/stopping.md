# How the server is stopped, and when it may be killed

**Problem.** `restart` sent SIGTERM to the first process, killed everything when that one ended or
after 10 s, and reported success. PostgreSQL with one idle client came back with 0 of an unlogged
table's 1,000 rows. Redis behind `sh -c` lost its keys. A `reload` killed Apache, because SIGHUP ended
the `apachectl` script. A few aborted downloads killed diod with SIGPIPE. None of these happens to a
stop under the servers' systemd units, which is what their authors test.

## Who gets the signal

| Option | PostgreSQL, one idle client | Redis behind a script |
|---|---|---|
| The first process (before) | Waits for the client: 0 of 1,000 rows after the kill | Never signalled: key lost |
| Every process, and wait for all | 1,000 of 1,000 | Key kept |

We expected PostgreSQL to need `stop_signal = "INT"`, since SIGTERM tells its first process to wait
for clients. It does not: its backends get SIGTERM too, which ends their sessions, so the wait is over
at once and the shutdown is clean.

## What happens when the time is up

| Option | Against it |
|---|---|
| Kill, and report success (before) | Redis refuses to stop exactly when it cannot save, so this loses the data that matters most |
| Kill, and report failure, as systemd does | The data is still gone. systemd must let a machine shut down; nothing makes us hurry |
| **Fail, name the processes, and kill only with `--force`** | A server may be left half stopped. `status` says so, and it starts again whenever it ends |

A spinning server is no exception, though it can never take its signal: from outside, it looks like
one that computes for a long time and has everything to lose. `--force` gives it only 10 s.

When the first process ends by itself, nobody is there to ask, and the service is down until the rest
are gone. They get the signal and the wait, and are then killed with a notice.

## Where the stop lives

It was a field of the primary, and the command asked each successor again. That sent the signal again,
and a second SIGINT tells Redis to exit without saving. Now the stop is the runtime's state, and has a
request number, so that repeating it has no effect. The clock for the kill stays in the command, so
that no server is killed for a request that nobody is watching any more.

A crash on the primary alone must not reach clients. The output gate waited for a second witness
from the server's end, which now comes after its other processes have closed their connections. So it
waits from the first process's end.

## Relatives

| Under systemd | Before | Now |
|---|---|---|
| SIGPIPE is ignored | Fatal | Ignored, unless `ignore_sigpipe = false` |
| It leads a session and a process group, so `kill -- -$$` works | It led neither | It leads both. Its `setsid` still succeeds, or servers that were written for a shell would stop working |
| `SHELL` is set | Missing | Set |
| umask 022, no blocked signals, input from `/dev/null`, the user's groups | The same | The same |
| A reload is whatever `ExecReload` says | SIGHUP to the first process | To the first process that handles it, from the top down, and otherwise to none |

For a reload, a setting would have been no help by default, and SIGHUP to every process would hang up
each of sshd's sessions.
