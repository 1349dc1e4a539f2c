# An added `data` folder that the primary could not inspect was open to all

Status: fixed

**Found by** a model tester, by reading.

**How it showed.** The folder got mode 0755, whatever it had on the host.

**Cause.** An error from the host was taken to mean that there is no such folder.

**Fix.** It is open to the server's user alone, and a notice says how to open it.

**Test.** `AnAddedDataFolderThatCannotBeInspectedIsClosed` in `tests/process/host_files_test.cc`.

**Cost.** None.
