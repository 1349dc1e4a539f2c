# An exclusive `flock` was granted twice in a `logs` folder

Status: fixed

**Found by** an independent model tester. A host file in `logs` was opened for reading and locked, as `flock(1)`
does. A second descriptor, opened to append, got the lock too.

**Cause.** Readers of a host's log keep its content, so they do not move to the volume's copy. Their locks did
not move either.

**Fix.** The locks always go to the copy, and descriptors that stay behind use them there.

**Test.** `test_host_files.py::test_a_host_file_in_logs_has_one_lock`.

**Cost.** None.
