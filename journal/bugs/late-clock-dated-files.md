# After an outage, an incremental backup missed a save

Status: fixed

**Found by** a model tester, in [the fix for outages](../outages-and-the-clocks.md). No release had it.

**How it showed.** After an outage of 20 s, `tar --listed-incremental` read a view, and 5 s later a client saved over a file. No later job took that file, and each exited with 0.

**Cause.** Files were dated by the server's late clock, and tar notes its start by the host's.

**Fix.** Each entry says how late the time of day is, and the runtime dates files and snapshots by the true time. The runtime of 0.5.0 cannot, so its time of day is not held.
This replaces the second that each command in an outage was given. Sweeps no longer stand still either.

A tester then showed that Samba stamps a saved file by its own clock, so its time went back by 18 s. Such a stamp is put right, and [no other](copy-was-dated-now.md).

**Test.** `test_outages.py::test_the_time_of_day_is_late_only_for_a_client_and_never_for_a_file`.

**Cost.** While its clock is late, the server sees new files dated ahead, as on a network file system.
