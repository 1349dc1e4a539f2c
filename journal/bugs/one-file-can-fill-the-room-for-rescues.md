# One file can fill the room for rescued versions

Status: open

**Found by** a model tester.

**How it shows.** A user's log is emptied by `logrotate`'s `copytruncate`, and meets its quota in each round. Each round is rescued, for good. Once those reach the ceiling,
another user's refused save keeps no old version, though the volume is mostly empty. The alert has been on since the first round.

**Cause.** [Rescued files](../old-versions.md) never expire, and no owner has a share of their room.

**Considered, and not built.** Leaving out refusals of an appender would lose `: > FILE; cat NEW >> FILE`. The likely fix is to drop first from the owner who has the most rescued,
which needs the owner on record with each file.

**Test.** `KeepsRoomBesideALogThatMeetsItsQuotaInEachRound` in `tests/process/rescue_test.cc`, which is expected to fail.
