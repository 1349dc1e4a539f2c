# A replaced replica that was only cut off committed writes that were then lost

Status: fixed

**Found by** a model tester, in 0.6.0.

**How it showed.** The rack of b and c was cut off. The operator took c for dead and replaced it, and the reload could not reach b. After the rack returned, b and the old c
committed a save. When b's machine then crashed, a and the new c served without it. Of 12 runs, 9 served the old file in silence, and 3 stalled.

**Cause.** Each node took a slot's holder from its own file. So a with the new c, and b with the old one, were both majorities.

**Fix.** The group stores its [seats](../seats.md). Whoever tells b of the new era, a peer or a gateway, tells it of the seats first, and b then links with the new c.

**Tests.** `tests/cluster/test_seats.py`, `tests/replica/seating_test.cc`, and `GatewaySeats` in `tests/gateway/core_test.cc`.
