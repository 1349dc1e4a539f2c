# A large host file stayed stale after a refused open

Status: fixed

**Found by** an independent model tester. `nobody` was refused a file of 1 MiB. After `chmod 644` on the host the
server saw mode 600 for good.

**Cause.** The lookup brought the first piece along, and the open then failed, so nobody asked for the rest. The
recheck skips files that are being fetched.

**Fix.** It skips only those with pieces on their way. Making room goes by the same.

**Test.** `test_host_files.py::test_a_large_file_is_rechecked_after_a_refused_open`.

**Cost.** None.
