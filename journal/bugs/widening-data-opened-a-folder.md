# Widening `data` made a closed folder root's, with mode 0755
Status: fixed

**Found by** an independent model tester.

**How it showed.** `data` went from `app/db` to `app`, which was 0700. Then everyone could read in it, and the server could not write.

**Cause.** A folder got the host's permissions only if the volume lacked it. The volume had one, made on the way to `app/db`.

**Fix.** Such a directory gets the host's owner, mode and access list when it becomes a data folder. Those between it and the old folder get
the host's last known ones, or are closed to all but the server.

**Test.** `test_widening_keeps_the_folders_closed` in `tests/cluster/test_data_folder_changes.py`.

**Cost.** None.
