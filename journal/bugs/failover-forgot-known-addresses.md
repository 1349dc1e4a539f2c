# A failover forgot which addresses had connected before
Status: fixed

**Found by** an independent model tester.

**How it showed.** During a SYN flood, a client that had connected before, and had no connection at the failover, got in on the new primary only at its second SYN, after 1.02 s.

**Cause.** The addresses were kept by the leader's `Admission`, which a new leader filled only from the connections that were still open.

**Fix.** The table keeps them, and every replica feeds it from the log. They are not in checkpoints, so a replica that starts or is rebuilt knows only the
open connections and what follows in the log. Such a client then waits that one second once.

The first try kept 32-bit marks, and the backup's extra 256 KiB failed the test of memory for idle connections. Marks of 16 bits do: a forged address passes for
a known one at most once in 32,768 times, and gains only a half-open place.

**Test.** `Limits.ANewLeaderKnowsTheAddressesOfConnectionsThatHaveEnded` in `tests/tcp/limits_test.cc`.

**Cost.** On the backups, 128 KiB, and one hash for each new connection. Speed was not measured.
