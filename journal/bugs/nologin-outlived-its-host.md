# A stopping host's `/run/nologin` outlived the failover
Status: fixed

**Found by** a model tester, by reading.

**How it showed.** systemd writes that file before a scheduled shutdown, and PAM then refuses every user. The check of host files kept it on the next
primary, until that host's `/run` happened to change.

**Cause.** A file that the new primary lacks is kept, in case only the first host was given it.

**Fix.** That file is about its own machine, and is never kept.

**Wrong guesses and failed tries.** Keeping nothing in `/run` would take away secrets that only one host has there.

**Test.** `Recheck.AnotherHostsShutdownLocksNobodyOut` in `tests/host_fetch/host_fetch_test.cc`.

**Cost.** None.
