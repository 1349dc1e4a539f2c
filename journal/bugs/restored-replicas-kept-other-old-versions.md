# Restored replicas kept other old versions, and diverged

Status: fixed

**Found by** a model tester.

**How it showed.** A server saved a growing document three times, with snapshots in between, and all three machines then lost power. Each diverged in its replay, and the group served nobody.

**Cause.** The list of saves that seem complete is not stored, but rebuilt by a restore. One function lowered a save's blocks to zero and left it in the list, while the restore left such saves out.
So the two dropped different versions, and `statfs` gave different answers. Sweeps compare only what is stored, and no test restored at the right moment.

**Fix.** Each list and sum of old versions is now changed by one function, which a restore calls too, and which asserts that it removes only what it had added. A twin that is restored after every entry now looks for such drift in the tests.

**Test.** `tests/process/restoring_test.cc`. Its first test failed before the fix.

**Cost.** None.
