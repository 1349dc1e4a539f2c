# With `vm.memfd_noexec = 1`, no upgraded replica could run its group's runtime

Status: fixed

**Found by** a model tester, from another's lead. All worked until the first upgrade. A roll then stuck at the first machine, and after a power loss the group stayed down, with the advice to install again.

**Cause.** A runtime from an earlier release runs from a file in memory, which was made without `MFD_EXEC`.

**Fix.** It is asked for, on kernels that know it.

**What is left.** The value 2 forbids such files. The error now names the setting, but `doctor` does not look at it beforehand.

**Test.** `Program.APinnedOneCanBeRunWhereFilesInMemoryAreNotExecutableByDefault`.

**Cost.** None.
