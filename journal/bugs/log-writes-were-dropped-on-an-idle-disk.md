# Log writes were dropped on an idle disk, some with no mark

Status: fixed

**Found in** the project's own notes, and shown by an independent model tester. Of ten dumps of 12 MiB at most one was
whole, and lines of an audit log beside them vanished.

**Cause.** One write was cut at 8 MiB. The writer slept 10 ms after each batch, however full the queue was. All files
shared the queue, a drop was counted only for a file that had bytes in it, and failed writes were ignored.

**Fix.** The queue holds 32 MiB, which is all that a file and its predecessor keep. The writer stops waiting at 1 MiB.
Files with little queued have 4 MiB more to themselves. Every drop is marked in its file, also what the disk refused,
or in `output.log` if the file found no place in the queue.

**Test.** `tests/runtime/local_logs_test.cc`.

**Cost.** With a stuck disk the runtime holds up to 72 MiB of logs, not 16.
