# Growing a mapping past the last offset ended the runtime
Status: fixed

**Found by** a model tester.

**How it showed.** `mremap` of a file's mapping, to beyond offset 2^63, failed the runtime instead of the call.

**Cause.** Only `mmap` checked the offset, so the host was asked, and refused.

**Fix.** `mremap` gives EINVAL.

**Test.** `MappedFile.GrowingPastTheLastOffsetDoesNoHarm` in `tests/syscalls`.

**Cost.** None.
