# A restore imported the folder that had been replaced

Status: fixed

**Found by.** An independent model tester.

**How it showed.** On a host that could not mount FUSE, the operator moved the old `data` folder aside, put
the backup in its place and ran `init`. It exited with 0, and the server had the old folder's files.

**Cause.** The original is bound under `/run/understudy/originals` before the guard is mounted. When the guard
failed or was unmounted by hand, the bind stayed, followed the folder as it moved, and every reader preferred
it.

**Fix.** An original counts only while a guard hides its folder, or while it still is that folder. The second
clause keeps the moment between the two mounts free of a race: without it a replica could find no guard, and
then open one. The service and `cover --remove` unmount originals that have no guard.

**Test.** `tests/cluster/test_cover_names.py::test_a_restore_ignores_what_a_cover_has_left_behind`.

**Cost.** A replica on a host with covers keeps one descriptor on the mount table, and reads it when it
changes. Not measured.
