# Of two backups that lagged, the one further behind could be elected

Status: fixed

**Found by** `bench/table samba-faults`, with 3,125 sessions.

**How it showed.** The second crash came just as the rebuilt replica was ready, and so up to half a second behind. It was elected, and at once handed over. Clients waited 607 ms.

**Cause.** Inferred from the logs and the rule: any lag from 25 to 500 ms gave the same place in an election, and a busy server's other backup is often over 25 ms behind.

**Fix.** A backup's lag does not count against it while the other backup is 100 ms further behind.

**Options that lost.** One more rank would delay every election that only an unfit replica can win.

**Test.** `OfTwoBackupsThatLagTheMuchCloserOneStandsFirst` in `tests/replica/verdict_test.cc`.

**Cost.** None.
