# A second salvage deleted the only copy of the log

Status: fixed

**Found by** an independent model tester.

**How it showed.** Two starts in a row met read errors. An answered write was then on no disk, though no
disk had lost a byte.

**Cause.** There was one folder for a damaged log. The second salvage emptied it, to make room for the
nearly empty log that the first had made.

**Fix.** Each salvage gets a folder of its own, and all of them are [read again](passing-read-error-unforms-the-group.md).
None is deleted before the replica [has caught up](damaged-log-fills-the-disk.md).

**Test.** `SetAside.OutlastsASecondFault` in `tests/log/set_aside_test.cc`.

**Cost.** A replica that is damaged again before it has caught up keeps one more copy of its log.
