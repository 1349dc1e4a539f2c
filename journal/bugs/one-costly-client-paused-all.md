# One costly client, or one busy command, paused every client for seconds

Status: fixed

**Found by** an independent model tester.

**How it showed.** One connection that pipelined `SORT` kept 1,000 light Redis clients waiting for up to 4.1 s, and the
primary changed. In an earlier trial, `exec -- rm -r` of 300,000 files paused them for 3 to 7 s.

**Cause.** An entry's share of work was counted in calls and bytes. So an `unlink` of 20 µs weighed as much as a call of
50 ns, and the server's own computing weighed nothing. Single entries ran for a second, with several more logged behind.

**Fix.** [Fair rounds](../fair-rounds.md), which has the figures and the options that lost.

**Test.** `tests/cluster/test_fairness.py`, `tests/tcp/turns_test.cc`, and the rows `greedy` and `busy-job` of `bench/table`.

**Cost.** A costly client gets about a tenth less of the server than it does bare.
