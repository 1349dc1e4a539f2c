# Many stuck host files held up all the others

Status: fixed

**Found by** reading.

**Cause.** The replica had 256 threads for host files, and the next question queued behind one that was stuck. It also asked in order, 64 a second while all got stuck.

**Fix.** Threads are added as they are needed, up to as many as a server may have processes. Every other place goes to the newest question.

**Tests.** `test_host_files.py::test_stuck_host_files_hold_up_no_others[300]`, `Asking.AFileBehindAThousandStuckOnesWaitsOnlyASecond`.

**Cost.** A thread for each stuck file, as on Linux.
