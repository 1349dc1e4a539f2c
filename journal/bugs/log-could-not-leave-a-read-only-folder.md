# Moving the log on failed under systemd, and left the old log behind

Status: fixed

**Found by** a model tester, who followed the manual to move a log from one device to another.

**How it showed.** The restart failed with "cannot use ... for the log: Read-only file system". The next try ran, and the old log stayed for good, with clients' input in it. Nothing said so.

**Cause.** Once the unit's `ReadWritePaths` names only the new folder, `ProtectSystem=strict` makes the old one read-only. The replica took its failure to empty that folder for a failure of the move.

**Fix.** A move needs nothing written in the folder that it leaves. If the old log cannot be deleted, the replica starts, and its warning names the folder. The manual says to keep that folder writable for one start.
A later move back refuses such a leftover until the operator has emptied it.

**Test.** `LogFolderTest.LeavesAFolderThatIsReadOnlyAndNamesIt`, for a move onwards and a move back.

**Cost.** None.
