# An upload that met a rename cut the renamed file short

Status: fixed

**Found by** a model tester.

**How it showed.** One client opened a file of 200 MiB with `O_TRUNC` as another renamed it. Both calls succeeded, the upload went to a new file, and the renamed one had lost its end.

**Cause.** Where room was short, a file with a version was emptied 64 MiB at a time, and `open` looked its path up again for each part.

**Fix.** Emptying is always one step, and the reaper frees the blocks. Only the count of shared blocks takes several turns, and that changes nothing. So a `chmod`, or a file that is renamed onto the path, is safe too.

**Wrong guesses and failed tries.** Having `open` go on with the first file was not built. It would still show a file that is half cut.

**Test.** `ARenameFindsTheFileWholeOrEmpty` in `tests/process/saving_test.cc`.

**Cost.** None.
