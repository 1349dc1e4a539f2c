# Logs filled their own devices, and the group stayed down

Status: fixed

**Found by** a model tester, with `--log` on devices that were quicker than the state disks.

**How it showed.** A client stored 25 MB/s while the state disks took 10. After 15 s all three logs had filled their devices, and the replicas left the group. They did not return when the load ended.
With one state disk stuck, that replica's log grew to eleven times `log_size`.

**Cause.** Nothing tied the input to the checkpoints. A log in the state folder is slowed by its checkpoint's writes, which hid that. `LogBound` bounded only a replica that was copying.

**Fix.** [The log has one limit](../the-logs-limit.md). The primary's window slows input before a majority reaches it, and a backup that reaches it alone takes no more entries.

**Tests.** `WindowTest.InputSlowsDownAsTheLogsRoomRunsOutAndNeverPassesIt` and `LogBoundTest.OneWhoseCutNeverEndsTakesNoMoreAtItsLimit`.

**Cost.** A `Condition` has nine more bytes. Input is limited to a quarter of the log's remaining room each second, which binds only on a small or nearly full disk.
