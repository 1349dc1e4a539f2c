# Small checks between users were missing
Status: fixed

**Found by** a model tester.

**How it showed.** A plain user could do each of these, which Linux refuses.

| She could | Now |
|---|---|
| Write into the server's `output.log` by `/dev/console` | It is the configured user's. An inherited `/dev/stderr` still opens |
| Forge "Uid: 0" in `/proc/PID/status` by a name with a line break. Her zombies showed as root's too | Names are escaped, in `maps` too, and a zombie keeps its user |
| Call `setpriority`, `sched_setaffinity`, `sched_setparam` and `sched_setscheduler` on root's process | EPERM |
| Set O_NOATIME on root's file | EPERM |
| Cut a set-user-ID file by MADV_REMOVE, and keep the bit | It goes, as at a write |
| Undo `setfsuid` by `setresuid(-1, -1, -1)` | That changes nothing |
| Set SO_RCVBUFFORCE, SO_SNDBUFFORCE, or SO_PRIORITY above 6 | EPERM |
| Read the mappings of a program that she may only run | EACCES |

**Cause.** These calls were written when a server had one user, and no test compared them with Linux as another.

**Fix.** Each has Linux's check.

**Test.** `tests/syscalls/users_test.cc` makes the calls that name another process, a port or a segment as two users and root, on Linux and under the
runtime.

**Cost.** None.
