# A change of `data` hid the snapshots

Status: fixed

**Found by** a model tester.

**How it showed.** After `data` became wider or narrower, `.snapshots` was empty, though `snapshot list` showed them and they held room.

**Cause.** A snapshot was shown only in the folders that were in `data` when it was taken.

**Fix.** At each start, every `data` folder is added to the snapshots that have it.

**Test.** `ShowInDataThatHasBecomeNarrowerOrWider` in `tests/process/snapshots_test.cc`.

**Cost.** None.
