# A rebuild waited for a backup that would not cut

Status: fixed

**Found by** the simulator, in a seed where both backups' cuts were deadly.

**How it showed.** A replica waited for a checkpoint for over 30 s, beside two peers that were ready.

**Cause,** from its trace and the code; later changes moved that seed. It asked the other backup. That one had just copied a checkpoint, so it no longer said
that it could not cut, but it still put its next cut off for up to a minute.

**Fix.** A backup that says that its cuts are deadly is not asked. One that has begun no cut after 10 s, for whatever reason, counts as a failed source.
Having it try at once would have cost another death.

**Test.** `BackupChoice.ABackupWhoseCutsAreDeadlyIsNotAskedForOne` and `ABackupThatBeginsNoCutIsGivenUp`.

**Cost.** The primary may then have to cut.
