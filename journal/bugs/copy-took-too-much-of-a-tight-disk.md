# A copy took more of a tight disk than the log could spare

Status: fixed before any release

**Found by** a model developer, with `bench/table peak-tight` at b7ccbc00.

**How it showed.** On disks of 1.6 times the input, a checkpoint for a joiner took 73 MB/s where 65 were spare. The source's log fell a second behind, and uploaders waited for up to 1.5 s. Nothing was lost or wrong.

**Cause.** [Other work](../disk-turns.md) was to get a share after each late write of the log, and took a change in the published time for the end of one. But that time includes an allowance which creeps up all the while. So the share came at every look.

**Fix.** The replica also publishes how much the log has written, and only that earns a share. It is a fifth of the disk, where a quarter had been intended.

**Test.** `DiskPace.AFullLogLeavesWorkItsShareAndKeepsTheRest`, whose model now has that allowance.

**Cost.** On such a disk the copy gets 38 MB/s where it got 61 to 67. The log's longest wait is 55 ms where it was 113 to 187.
At a quarter of the size, on four cores of a busy machine, a rejoin took 29 s for 20, and its worst pause was 670 ms for 2,288. That is one run each. The fix has not run at full size.
