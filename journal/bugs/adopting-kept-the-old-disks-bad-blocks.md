# The way back kept the old disk's bad blocks

Status: fixed

**Found by** a model tester.

**How it showed.** A block went bad on the first site's disk. `--adopt`, `--once` and `promote` all exited with 0, and the server then got EIO for a file that the far site had.

**Cause.** A transfer skips what has the right hash in the index, and never reads it. Nothing checked a copy that only ran with `--once`.

**Fix.** `--adopt` reads all that it keeps, and fetches what is bad. `--once` checks everything if the last check is older than `scrub_interval`. Each round reads the root block, so a store that has gone is noticed at once.

**Test.** `Rounds.AFolderThatIsAdoptedKeepsNoBadBlock` and `NoneIsHarmedByTheLossOfAnyOtherFile` in `tests/volume/rounds_test.cc`.

**Cost.** `--adopt` reads the whole folder once. Clients are still served meanwhile.
