# After a boot with a mistake in the configuration, the stale files showed

Status: fixed

**Found by.** An independent model tester, by reading. The test then reproduced it.

**How it showed.** The cover service exited before it had mounted anything, so the `data` folder showed the
files from before `init`, with no error.

**Cause.** Only the configuration said which folders to cover.

**Fix.** The service keeps the list in a file of root's beside the state folder. If it cannot read the
configuration or the key, it guards those folders before it exits.

A host that cannot mount FUSE at first had no cover at all. Moving the files aside, or mounting an empty folder, gives root no error, so `rsync --delete` would
empty the backup. Its guard is now the folder in `/proc` of a process that has ended, which gives ESRCH
(`test_a_host_that_cannot_mount_a_view_shows_no_stale_files` in `tests/cluster/test_cover_leftovers.py`). Other hosts keep the guard that release 0.5.0 recognises.
A model tester found that the replica at first took that guard for a bind mount of a subfolder, and so missed the host's files beneath it.

**Test.**
`tests/cluster/test_cover_names.py::test_a_boot_with_a_broken_configuration_leaves_the_folder_guarded`.

**Cost.** One small file for each replica.
