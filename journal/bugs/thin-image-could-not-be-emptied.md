# A thin disk image could not be emptied on a half-empty volume

Status: fixed

**Found by** a model tester.

**How it showed.** `truncate -s 0` and `cp` over a sparse file of 300 MiB gave ENOSPC, on a volume of 256 MiB with 100 MiB free.

**Cause.** Emptying wanted room or a loan for all the holes, in case a save was going to fill them.

**Fix.** A file that is mostly holes keeps room only for its content. If a save then lacks room, [its old version is rescued](../old-versions.md).

**Test.** `AThinImageOfAnyLengthCanBeEmptied` in `tests/process/saving_test.cc`.

**Cost.** At a limit, a save that fills such a file's holes now fails.
