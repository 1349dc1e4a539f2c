# A datagram from one family to the other ended every primary

Status: fixed

**Found by** an independent model tester, by reading, and then in a lab.

**How it showed.** An IPv6 socket that was bound or connected in one family sent to a listed peer of the other. The call succeeded, and the datagram never arrived. One of 65,507 bytes did not fit
its IPv6 header, and aborted the primary. Each successor then sent it again, so the group stayed down.

**Cause.** UDP took the socket's own address for the source, whatever the destination. TCP had such a check.

**Fix.** `connect` and `sendto` fail as on Linux. An IPv6 source that only `connect` had chosen gives way to the IPv4 address.

**Test.** `tests/cluster/test_mixed_families.py`, which failed before the fix.

**Cost.** None.
