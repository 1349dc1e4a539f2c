# While the clock was late, a copy that kept its time was dated now

Status: fixed

**Found by** a model tester, in [the fix for Samba's late stamps](late-clock-dated-files.md). No release had it.

**How it showed.** With the clock 18 s late, say, `cp -p` or an SMB upload of a file that was saved 18 s before dated the copy now. `cp -u` then put old content over new.

**Cause.** Any stamp within the server's last second was taken for its present, and moved to the true time. Nearness says nothing of where a stamp came from.

**Fix.** Each thread remembers the nanosecond that `clock_gettime` last told it. Only a stamp that equals it is moved, to the true time of that reading.
A late reading is never a multiple of 10 ns, so no time from SMB, SFTP or another coarser source can equal one. A time in nanoseconds, from the very second that the late clock shows, has one chance in a billion.

| Option that lost, on paper | Against |
|---|---|
| Store every stamp as given | Samba dates every save up to 270 s back, so `cp -u` puts an older edit over it. That is the same loss, with a wider window |
| Date all files by the late clock | The server's own view would be consistent. But that loss spreads to NFS and 9P, and incremental backups miss saves |
| The same, but with true change times | It mends only `tar` |

**Since then** [Samba's clock is true](../true-dates.md), so the matching is gone, and every stamp is stored as given.

**Tests.** `test_late_dates.py::test_a_save_gets_the_true_time_and_a_copy_keeps_its_own` and `test_outages.py::test_the_time_of_day_is_late_only_for_a_client_and_never_for_a_file`.
