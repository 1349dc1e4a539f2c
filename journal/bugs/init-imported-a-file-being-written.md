# `init` imported a file that was being written

Status: fixed

**Found by** a model tester.

**How it showed.** The unprotected server was still running. The imported file had the head of one write and the tail of another, and `init` exited with 0.

**Cause.** Nothing looked at the files again.

**Fix.** The replica sums the sizes and times of change of all files and folders, before the import and after. If they differ, it names the latest change and forms nothing. `logs` may grow.

**Test.** `test_a_file_that_changes_during_the_import_is_refused` in `tests/cluster/test_init_mishaps.py`.

**Cost.** Two more walks over the folders, which read no content.
