# A folder's move killed Samba's notifier

Status: fixed

**Found by** a model tester.

**How it showed.** A client began to watch a subfolder while it was closed. Clients that watched other folders were then never told of what had changed meanwhile.

**Cause.** The one notifyd waited in `inotify_add_watch`, and the switch killed every process that waited.

**Fix.** No session has anything open in a closed folder any more, so none can begin to watch there. And the switch kills nobody: it shuts down a waiting process's connections, and fails its call. notifyd has none, and goes on.

**Test.** `test_sessions_that_a_move_ends_lose_nothing_in_other_folders` in `tests/cluster/test_folder_move_samba.py`. It shows that a process which waited lives to tidy up.

**Cost.** A server of 0.7.0 kills those who wait until its next `restart`.
