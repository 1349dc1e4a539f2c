# One slow host file held up all others, and `exec`

Status: fixed

**Found by** an independent model tester. While one session waited 15 s for a FUSE mount, another's first read of a
local file waited too.

**Cause.** One thread answered all questions about files, and at most 64 were open.

**Fix.** Each question gets an idle thread, which is started if need be, up to 256. One that has been open for a second
no longer counts towards the 64.

A queue for each host file system was weighed and not built. A link leads a walk from one to another, so the queue is
not known before the walk, and finding out can hang too. So 256 stuck questions still block the rest.

**Test.** `test_host_files.py::test_stuck_host_files_hold_up_no_others`.

**Cost.** A primary keeps as many threads as it has had questions open at once.
