# A primary gave up a slow loan, and cut its own memory

Status: fixed

**Found by** a run of 3,125 Samba sessions on overloaded cores, in which clients then paused for 6 s.

**Cause.** Any replica cut by itself a minute after its last checkpoint. For a new primary that minute had begun before the failover, and it ended
while the only backup was making an image for a rebuild.

**Fix.** A primary that has a backup to borrow from waits until three quarters of its log's room are gone. A loan whose maker is 10 s behind has failed.

**Test.** `CheckpointerTest.TimeAloneEndsNoLoanWhileABackupCanMakeImages`.

**Cost.** While loans keep failing, the primary has more log to run after a power loss.
