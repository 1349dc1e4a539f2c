# `init` overwrote the last copies of files whose logs were lost

Status: fixed

**Found by** an independent model tester.

**How it showed.** One replica lost its disk, and two their `log` folders. `status` called all three empty, and `init`
replaced the files with the host's stale ones.

**Cause.** Only the first replica looked at its volume, and only for a server that had been started, which an upgrade
resets.

**Fix.** Every replica without a log says whether it has a manifest, sound or not. `status` then advises an export,
and `init` refuses. The tester proposed a mark for unfinished imports. None is needed: an import has no manifest until
it is whole, and a crash just after that costs only a clear refusal.

**Test.** `test_init_keeps_files_whose_logs_are_lost` in `tests/cluster/test_foreign_disks.py`, which fails on 0.3.0.

**Cost.** None.
