# A deep scratch folder made an export's memory quadratic

Status: fixed

**Found by** a model tester.

**How it showed.** With 3,000 nested folders in `/tmp`, an export took 750 MiB.

**Cause.** Each scratch file was chosen by its whole path.

**Fix.** A folder that the server made is chosen by one path, with all that it holds. The copy itself leaves out the sockets, pipes and devices in scratch folders.

**Test.** `ADeepFolderIsChosenByOnePathAndCopiedWithoutItsPipes` in `tests/volume/scratch_test.cc`.

**Cost.** None.
