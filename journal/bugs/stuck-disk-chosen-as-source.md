# A backup with a stuck disk was chosen as a source

Status: fixed

**Found by** an independent model tester.

**How it showed.** `export` waited out its timeout, and an empty replica waited for ever, beside a healthy
primary. `status` said "its disk is stuck" of that backup all the while.

**Cause.** A source was chosen by its server's lag. A replica runs entries from memory, so one with a
stuck disk has none.

**Fix.** `can_be_source` includes the disk, and every choice of a replica's uses it. Readers get the same
news in the replica's reply, and choose again if their source stops being fit.

**Test.** `BackupChoice.ABackupWhoseDiskIsStuckIsNoSource` in `tests/replica/transfer_policy_test.cc`.

**Cost.** A rebuild copies from the primary while the other backup's writes take 500 ms.
