# Saving on a nearly full volume kept no room

Status: fixed

**Found by** a model tester.

**How it showed.** A volume was 1 MiB short of full. A report of 20 MB was opened with `O_TRUNC`, a file in `/tmp` grew, and 1,634,304 bytes were left.

**Cause.** Nothing was kept while one common block was free. Nor was anything kept after `truncate` by path, or once the descriptor that cut had been closed.

**Fix.** Every cut makes a claim, and one made by `truncate` or `ftruncate` can outlast its descriptor. [The design](../saving-over.md) says for how long.

**Test.** `WayToSave` in `tests/process/saving_test.cc`.

**Cost.** An entry in two maps for each file that is being saved, and look-ups in one for each write.
