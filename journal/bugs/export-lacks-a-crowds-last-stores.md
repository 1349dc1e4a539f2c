# An export lacked a crowd's last stores

Status: fixed

**Found by** an independent model tester, before the release that would have had it.

**How it showed.** With 70 processes mapping one file, `export` and a new reader of a view lacked a store that a client had seen acknowledged, even after `msync`.
That happened in all of 12 tries, and in none with 20 processes.

**Cause.** A [crowd's stores](../crowds.md#stores-to-mapped-files) are looked for only four times a second. Until then the runtime told its replica that no file had changed, so
readers were content with the old checkpoint. A new one would have held the stores.

**Fix.** After each entry in which the server ran, the runtime names every file that has common pages or unsettled stores as changed. An idle server names none.

**Options that lost.** Hashing the common pages after each entry is what the crowd's rule exists to avoid. Having readers wait a quarter of a second would cost that to every group.

**Test.** `Crowd.EachEntryThatStoresToItsFileSaysSo` in `tests/process/crowd_test.cc`.

**Cost.** A few bytes for each entry. Reading such a file from outside may bring a checkpoint although nothing was stored.
