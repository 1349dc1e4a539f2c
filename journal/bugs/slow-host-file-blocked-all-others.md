# One slow host file held up all others, and `exec`

Status: fixed

**Found by** an independent model tester. While one session waited 15 s for a FUSE mount, another's first read of a
local file waited too.

**Cause.** One thread answered all questions about files, and at most 64 were open.

**Fix.** Each question gets an idle thread, which is started if need be, up to 256. One that has been open for a second
no longer counts towards the 64.

A queue for each host file system was weighed and not built. A link leads a walk from one to another, so the queue is
not known before the walk, and finding out can hang too. So 256 stuck questions still block the rest.

The recheck had the same fault: one remembered name on a mount that hung stopped it, and no other change showed. A
recheck is now given up after 5 s, and its names are forgotten. Pinned folders cannot be, so they are left out until the
answer comes. Cancelling the question instead would lose a thread of the host at every pass.

**Tests.** `test_host_files.py::test_stuck_host_files_hold_up_no_others` and
`test_changes_show_while_a_remembered_name_hangs`.

**Cost.** A primary keeps as many threads as it has had questions open at once.
