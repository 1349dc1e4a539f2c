# An export opened the closed folder above `data`

Status: fixed

**Found by.** An independent model tester.

**How it showed.** A folder of mode 0750 above `data` was root's and 0755 in an export to an existing target,
so any user could read the files.

**Cause.** The volume knew nothing of those folders: `init` made them up.

**Fix.** The runtime records their owners, modes and access lists in the volume whenever it learns them from
the host. Exports apply that record, and images carry it. One that is unknown, or that holds a symbolic link
to `data`, is closed. Recording them at `init` alone was weighed and not built: it would miss later changes,
added folders, and every group that exists already.

**Test.** `tests/cluster/test_backups.py::test_an_export_keeps_the_folders_above_data_closed`.

**Cost.** One more attribute of the volume's root. Trees from earlier releases' images, and from state folders
whose server this release has not yet run, have those folders at 0700.
