# Inherited access lists passed a quota, so the next save emptied a document

Status: fixed

**Found by** a model tester.

**How it showed.** Each copy that was refused at the quota left an empty file, whose inherited list took 4 KiB beyond the limit. Saving over any document then gave EDQUOT after its `O_TRUNC`.

**Cause.** The lists were stored without a limit. And nothing was kept at a quota for a file that had been cut, so anyone over a quota lost each file that they saved.

**Fix.** A file is made only if its lists fit, and not at all over a quota. A claim counts for quotas, and no quota applies to the file's use of it.

**Test.** `ANewFileHasItsAccessListOrIsNotMade` and `WayToSave` in `tests/process/saving_test.cc`.

**Cost.** Whoever is over a limit on size cannot make empty files, which Linux allows.
