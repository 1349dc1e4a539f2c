# `restart` without `--force` got a saving process killed
Status: fixed

**Found by** an independent model tester.

**How it showed.** Two processes saved for longer than `stop_timeout`. When the first ended, the other got a second SIGTERM, and then SIGKILL.

**Cause.** Past its time a stop was forgotten, so that a server that had refused it and crashed later would still be cleared away. The end of
a slow save looked the same.

**Fix.** A late end belongs to the stop, unless it is a failure, and the server has accepted or read from a client since the time ran out.
Clients' sessions that began after that time get the signal once. Going by the status alone would kill the others when one save fails.

**Tests.** `test_a_save_outlasts_a_first_process_that_ends_late`, and for the other side
`test_a_stop_that_was_refused_does_not_keep_a_crashed_server_down`, in `tests/cluster/test_stopping.py`.

**Cost.** If a server refuses a stop and then ends without having served, what it leaves behind stays until another `restart`. `status` names it.
