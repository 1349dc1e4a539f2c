# Starting a replica on a kept copy deleted that copy's log

Status: fixed

**Found by** a model tester, with `--log` and the manual's "copy both folders".

**How it showed.** A start with `--state COPY/state --log COPY/log` deleted the copied log, and moved the live replica's into its place. `export --state` of the copy read the live log, and gave later files.

**Cause.** A copy has the original's random id, and its link leads to the original's log. So two logs with one id passed for a move that had been cut short.

**Fix.** The log's folder records its own path and its state folder's. While it is at that path, no other state folder reads or moves it. A log is deleted only if a move has first marked it as spare, and the mark holds the
folder's path, so a copy of it is void. Two logs of one state folder are refused. An export locks the log's folder.

Inode numbers were the other idea. A snapshot of a device keeps them, and a restore to the same place does not.

**Tests.** `KeptCopy` in `tests/replica/log_folder_test.cc`.

**Cost.** A state folder that has moved needs `--log` once. To export from a copy, its link must be pointed at the copied log. A log that 0.8.0 has never run on has no record, and only the lock guards it.
