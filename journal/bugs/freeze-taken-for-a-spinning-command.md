# A pause of the group killed a healthy `exec` command
Status: fixed

**Found by** an independent model tester.

**How it showed.** A command computed for 0.3 s between writes. The replicas were frozen for 11 s, and on waking killed it for having "made no system call for 10 s".

**Cause.** Silence was measured by the host's clock, the replica's own freeze included.

**Fix.** Each turn adds at most 250 ms of silence, as with the server's monotonic clock. `status` and `restart --force` use the same figure.

**Test.** `SpinWatch.AFreezeOfTheReplicaIsNoSilenceOfTheServer` in `tests/replica/group_clock_test.cc`.

**Cost.** None. A runtime that is frozen on every machine while its replica runs still counts as silent.
