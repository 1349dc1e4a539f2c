# Changing access lists on a full share locked everyone out

Status: fixed

**Found by** a model tester.

**How it showed.** With a snapshot, `setfacl -R` on 3,000 files left no room for any SMB log-on. And a user with a quota of 8 MiB stored 94 MiB of first lists, by making her files before she gave them any.

**Cause.** Whatever passed the limit was booked as its account's debt, which then exceeded all that is held back. First lists passed every limit, at any size.

**Fix.** An account is never charged more than its room. The rest counts like a lowered limit. New lists stop at the volume's [ceiling](../saving-over.md#how-loans-are-bounded), and long ones 1 MiB past a quota.

**Test.** `ListsStopAtTheCeilingAndLeaveRoomToLogOn` in `tests/process/saving_test.cc`.

**Cost.** None.
