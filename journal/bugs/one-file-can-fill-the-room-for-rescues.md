# One file can fill the room for rescued versions

Status: fixed

**Found by** a model tester.

**How it shows.** A user's log is emptied by `logrotate`'s `copytruncate`, and meets its quota in each round. Each round is rescued, for good. Once those reach the ceiling,
another user's refused save keeps no old version, though the volume is mostly empty. The alert has been on since the first round.

**Cause.** [Rescued files](../old-versions.md) never expire, and no owner has a share of their room.

**Fix.** An owner who has more rescued than is left gets no more, and `status` says so.

**Rejected.** Leaving out refusals of an appender would lose `: > FILE; cat NEW >> FILE`.

**Test.** `KeepsRoomBesideALogThatMeetsItsQuotaInEachRound` in `tests/process/rescue_test.cc`.

**Cost.** The log's owner loses that protection for their other files, until the operator removes some. After a move to another runtime, the earlier rescued files count as one owner's.
