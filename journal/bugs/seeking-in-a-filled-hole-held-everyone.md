# Seeking in a snapshot of a once-sparse file held every client

Status: fixed

**Found by** a model tester.

**How it showed.** `cp -a` of 12 GiB from under 54 snapshots stopped all clients for 8 to 11 s.

**Cause.** A version has a link for each block of a hole that was filled later. The search for data passed them one by one, asking every layer each time, within one call.

**Fix.** A search goes 64 MiB in a turn, and other threads run in between. That holds for `lseek`, in live files too, for `copy_file_range` and for clones. It also passes 256 links at a time.

**Wrong guesses and failed tries.** The first fix only passed the links faster. One call still read the index of the whole hole, for each snapshot, and its test, which compared two times, failed.

**Test.** `FilledHoles.AreSearchedAShareAtATime` in `tests/volume`, and `Seeking.PassesAFilledHoleInShares` in `tests/process`.

**Cost.** None.
