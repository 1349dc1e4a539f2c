# A folder that had left `data` still counted for quotas

Status: fixed

**Found by** two model testers.

**How it showed.** A user got EDQUOT for files that nobody could reach.

**Cause.** Folders were only ever added to the count.

**Fix.** At each start, a counted folder that is no longer mounted is walked, and counts for nobody. It keeps its limits, in case it returns.

**Test.** `AFolderCountsOnlyWhileItIsInData` in `tests/process/quotas_test.cc`.

**Cost.** None.
