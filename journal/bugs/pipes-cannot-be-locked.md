# `flock` and `lockf` failed on a pipe

Status: fixed

**Found by** an independent model tester, who compared calls with Linux.

**How it showed.** `flock` on a pipe gave ENOLCK, and `lockf` on a named pipe EINVAL. Linux grants both. No lock was granted wrongly.

**Cause.** Locks belonged to the open files of `runtime/fs`, and a pipe's end is not one of them. Sockets and the other descriptors without a path had the same fault.

**Fix.** Every open file has locks. A pipe's ends share the pipe's, and any other file without a path makes its own when first asked.
On Linux all eventfds, timers and epoll sets share one inode, and so one set of locks for the whole machine. Here each has its own.

**Tests.** `Lock.APipesEndsShareTheirLocks`, `Lock.ANamedPipeCanBeLockedAndWaitedFor` and `Lock.ASocketCanBeLocked` in `tests/syscalls/lock_test.cc`, which are compared with Linux across checkpoints.

**Cost.** Eight bytes for each open file, in memory and in a checkpoint.
