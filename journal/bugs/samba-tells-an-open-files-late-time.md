# While the clock was late, dates that the server made for files were late

Status: fixed

**Found by** a model tester, in [the fix for outages](../outages-and-the-clocks.md). 0.5.0 does not have it.

**How it showed.** After an outage, an SMB client writes to an open file, and sees its write time go back until it is closed. The stored time is true throughout.
A server that rounds a reading before it stamps a file, to seconds say, stores the late time. One that stamps the exact reading [reads back the true time](copy-was-dated-now.md).

**Cause.** Samba 4.17 keeps an open file's write time in its own record, from its own clock, and answers from that. No call of ours lies between the reading and the answer.

**Why a held clock allows no fix.** The answer can follow the file's earlier time only if the two come from one clock. A true clock for Samba ends its clients' leases in an outage.
A late one for files makes `cp -u` and incremental backups [lose saves](late-clock-dated-files.md), and the time would still go back after a client's own stamp.
7e0c55f8 moved rounded stamps too, and so [moved those of copies](copy-was-dated-now.md).

**Fix.** Samba's [clock is true](../true-dates.md), and its lease breaks have a cure of their own. A group that asks for `hold_clock` gets late stamps, as the manual says.

**Test.** `test_late_dates.py::test_an_open_files_time_does_not_go_back`.
