# A primary whose entries reached neither backup never yielded

Status: fixed

**Found by** an independent model tester, who dropped packets of over 1,400 bytes from the primary to both backups.

**How it showed.** No client was answered in 30 s, the primary stayed, and `status` said "protected".

**Cause.** Beats and votes are small and have a link of their own, so everyone heard everyone. Nothing asked whether
entries were getting anywhere.

**Fix.** `ReplicationWatch` does. If no backup takes an entry for 800 ms, and a microsecond for each of its bytes, while
both are fit to, the primary resigns. It cannot hand over, since a successor must first hold its whole log. For 10 s it
then stands late in elections, which it would otherwise win with the longest log.

Two things would make that worse than the disease, and are guarded against. If every path is that bad, leaders could
resign in a circle and none get an entry through, so the patience doubles each time. And when all machines freeze
together, the time must not count, so one look adds at most 150 ms.

**Test.** `test_a_primary_whose_entries_reach_no_backup_resigns` in `tests/cluster/test_bad_paths.py`, which fails on
0.3.0. The tester's client is answered after 0.9 s.

**Cost.** A path that delivers no entry for 800 ms now causes a failover. With one backup down there is nobody to
yield to, and the group stalls.
