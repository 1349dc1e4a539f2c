# A stopped cover showed the stale files of a bind-mounted folder

Status: fixed

**Found by.** An independent model tester.

**How it showed.** The `data` folder was a bind mount, on a host with shared mounts. After SIGTERM to the
cover service it showed the files from before `init`. `rsync --delete` exited with 0, and took the newer files
out of the backup.

**Cause.** The kernel copies the guard and the view to the folder's other name. Covers were listed by path, so
each copy counted as a cover, and the service unmounted once for each. The first unmount removed both views,
and the second both guards.

**Fix.** Covers come from `mountinfo`. All copies of a guard share a device number, and count as one cover:
the copy whose original is mounted. What is stacked on it follows from parent ids, since a copy may be tucked
under an older mount and the table's order says nothing. Every unmount names the mount id that it means, and
is refused if another is on top. A view whose FUSE connection has ended is now mounted again, too.

**Test.** `tests/cluster/test_cover_names.py::test_a_bind_mounted_folder_keeps_its_guard`, also with a folder
that is bound onto itself.

**Cost.** None known. Covers that 0.3.0 mounted are taken over as they are.
