# A primary on a narrow path stayed if one backup was an entry behind

Status: fixed

**Found by** an independent model tester, who ran [the resignation](primary-whose-entries-reach-nobody.md) under load.

**How it showed.** No client was answered in 20 s.

**Cause.** The wait counted only while both backups were fit to take over, and that includes their lag. Under load one
backup misses the last committed entry, so its lag grows for ever.

**Fix.** The backups need only work: count, run the server, and have a disk and a gateway.

**Test.** `test_a_primary_whose_entries_reach_no_backup_resigns[True]` in `tests/cluster/test_bad_paths.py`.

**Cost.** None.
