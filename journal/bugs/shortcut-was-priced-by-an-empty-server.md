# A backup that was gaining threw its server away for a copy

Status: fixed

**Found by** a model tester, with 3,125 Samba sessions on a starved host.

**How it showed.** A backup that was 4 s behind, and gaining, copied from the primary. The group had no ready backup for over 40 s more.

**Cause.** A copy leaves a backlog of its own, which was reckoned from the replica's last restore. That had been of a server with no clients. The unit test shows this, but the tester's run was not repeated.

**Fix.** A restore counts as at least a second for each gigabyte of the primary's server. A primary before 0.8.0 does not tell its size.

**Test.** `RejoinTest.ALargeServerThatGainsSlowlyIsNotCopiedSinceItsLastRestoreWasQuick`.

**Cost.** A large server's replica waits until it is further behind before it skips ahead: 10 s at 4 GB.
