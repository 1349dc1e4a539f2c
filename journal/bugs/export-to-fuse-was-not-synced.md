# An export to a FUSE file system looked finished before it was on the disk

Status: fixed

**Found by** a model tester, with mergerfs over ext4. After a power loss 5 to 30 s past exit 0, all 200 files were empty, and `export-incomplete` was gone.

**Cause.** An export ends with one `syncfs`, which Linux does not pass on to an ordinary FUSE server.

**Fix.** On FUSE each file is synced before it is closed. Doing that everywhere would cost a flush of the disk for each file, and gain nothing.

**Test.** `test_export_syncs.py`.

**Cost.** One `fstatfs` for each file, and on FUSE one `fsync`.
