# Connections that waited for `accept` filled the memory, and the server was killed

Status: fixed

**Found by** an independent model tester.

**How it showed.** On machines of 1 GiB, a server was busy with one session while 8,000 clients connected, sent 128 KiB and left. It was killed at 898 MiB.

**Cause.** Each of 16,384 waiting connections may hold 128 KiB whatever the input budget says, which is 2 GiB for each port. Listeners that share a port each took 4,096 more.

**Fix.** The queues together hold no more connections than could fill half the memory limit; further SYNs are dropped. A sharing listener sets aside at most 64. Counting the bytes
that are held would have been too late, since clients may connect first and send afterwards. Dropping the input of waiting connections would lose acknowledged bytes.

Connections that the server has accepted and does not read may still hold 128 KiB each. Its own limit on descriptors bounds those.

**Test.** `Limits.OnASmallMachineFewerConnectionsMayWaitToBeAccepted` in `tests/tcp/limits_test.cc`.

**Cost.** On machines of less than 8 GiB a burst of connections overflows sooner, and waits a second for its resent SYNs.
