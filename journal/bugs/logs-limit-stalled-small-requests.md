# At the hot load, the log's limit stalled small requests

Status: fixed in part

**Found by** a trace of the hot load with `log_size = "1GiB"`, on disks of 7 GB that take 2.2 times the input. On disks of 12 GB the limit held no input back, in one run at that speed and one at a third of it.

**How it showed.** With no fault, input fell from 156 MB/s to 2 within four seconds. Small requests then waited 1.5 s, and uploads stood still for 4.3 s. Nothing was lost or wrong.

**Cause.** By the trace and by reading, both backups had put their cuts off to keep an agreed checkpoint, until only half of `log_size` was left. The room fell about twice as fast as the log grew, since it depends on the free space.
Bulk input had used nearly all of it by the time that the checkpoints were half written, and at the limit no input is read.

**Fix.** Without a doubt, a cut is put off only half as far. And below half of `log_size`, bulk gets an ever smaller share of the room. [The journal](../the-logs-limit.md#at-the-hot-load) has the figures.

**What is left.** On such a disk uploads still slow to a third, and a backup whose log is full falls behind and must copy. A crash just then made small requests wait 1.7 s.

**Tests.** `WindowTest.SmallRequestsOutlastACheckpointThatBeginsWithTheLeastRoom` and `CheckpointerTest.WithoutADoubtItKeepsThatOnlyWhileACutHasRoomToSpare`. No test shows what is left.

**Cost.** While no doubt stands, the last agreed checkpoint is kept until the log has a fifth of the free space, and not a third.
