# A fragment that had allocated its length replaced the whole version

Status: fixed

**Found by** a model tester.

**How it showed.** With `strict allocate`, a save was cut off after 64 KiB, and its retry was refused. Only the fragment was rescued, 98% of it zeros.

**Cause.** Two versions with as many blocks passed for two complete saves, and the later replaced the earlier.

**Fix.** No version replaces another unless both were written alike. Versions are ordered by the bytes that were written to them.

**Test.** `HasTheWholeVersionAfterTriesThatAllocatedAsMuchAndWereCutOff` in `tests/process/rescue_test.cc`.

**Cost.** A file that is saved again and again at one size keeps up to four versions, where it kept one.
