# After a power loss at the hot load, clients waited 12 to 18 s more

Status: fixed, but for what the disk itself takes

**Found by** the audit's `hot-2`, and traced by a model tester.

**How it showed.** With all three machines back, no primary served for 12 to 17 s, and for 18 s on ordinary disks. Both backups then copied a checkpoint. Nothing was lost or wrong.

**Cause.** A replay read the log 1 MiB at a time, and used two thirds of the disk. The restore read the server's memory in no order. Uploads that nobody would read were loaded too.
With a small `log_size`, all three cut checkpoints as they replayed. And on quick disks, the newest checkpoint was up to 26 s old for no good reason.

**Fix.** Each of those. The wait is now 1.3 to 1.5 times what the hardware needs for a checkpoint of that age, where it was 1.9 times. On ordinary disks that is still 15 s, and [6 s is beyond them](../power-loss.md#what-stands-in-the-way).

**Test.** `History.ReadsGrowOnlyWhileTheReplicasOwnServerWaitsForThemAndMemoryAllows`, `ReadThrough.*`, `WarmUpTest.*`, `CheckpointerTest.NoneCutsForRoomWhileTheWholeGroupReplays`,
`RejoinFromItsOwnDisk.HasABacklogToKeepInMemory` and `Schedule.ALongLogWaitsOnlyUntilTheDiskHasRestedAsLongAsItWorked`.

**Cost.** Up to 150 MiB of memory during a replay, and a sixth more writes under heavy uploads on quick disks.
