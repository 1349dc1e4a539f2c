# `flock` and `lockf` fail on a pipe

Status: open

**Found by** an independent model tester, who compared calls with Linux.

**How it shows.** `flock` on a pipe gives ENOLCK, and `lockf` on a named pipe EINVAL. Linux grants both. No lock is granted wrongly.

**Cause.** Locks belong to the open files of `runtime/fs`, and a pipe's end is not one of them.

**Tried.** Nothing yet. A pipe would need a `Locks` of its own, released when an end closes.

**Test.** `test_a_pipe_can_be_locked` in `tests/cluster/test_waiting_workers.py`, expected to fail.
