# `export --state` gave no way to tell which replica had every write

Status: fixed

**Found by.** An independent model tester, by reading. A longer log on a deposed primary was not reproduced.

**How it showed.** It printed the entry and no epoch. A deposed primary's log can be the longest and still
lack acknowledged writes, so an operator could choose it.

**Cause.** Logs are ordered by epoch first.

**Fix.** It prints both, and says how to compare them.

**Test.** `tests/cluster/test_backups.py::test_an_export_of_a_stopped_replica_names_its_epoch`.

**Cost.** None.
