# `status` said DOWN if its one reading fell in an election

Status: fixed

**Found by** reading the code.

**Cause.** For a few milliseconds of each hand-over no replica serves, and that was the whole test.

**Fix.** It asks such a group again for up to 750 ms, if two of its replicas count. The replicas could say for how long they have had no
primary, but then a script would still get a state that was over before it was printed.

**Test.** `tests/cluster/test_status_in_elections.py`.

**Cost.** `status` takes that much longer for a group that has a majority and is down even so.
