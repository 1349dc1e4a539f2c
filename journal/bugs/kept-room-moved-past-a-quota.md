# A file's kept room moved into a folder past its quota

Status: fixed

**Found by** a model tester.

**How it showed.** A file of 30 MiB was opened with `O_TRUNC`, renamed into a folder with a limit of 1 MiB, and written. No release had it.

**Cause.** A move counted the file's blocks, but not its claim.

**Fix.** It counts both.

**Test.** `KeptRoomMovesWithItsFile` in `tests/process/quotas_test.cc`.

**Cost.** None.
