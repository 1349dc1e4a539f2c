# An old machine whose address had gone to a spare still counted

Status: fixed

**Found by** a model tester, in 0.6.0.

**How it showed.** A machine hung, a spare took its address, and the old machine woke under another. The two took each other's links ten times a second. Entries were committed with
the old one, and after one crash a majority served nobody. It showed in 5 of 5 runs, and also when the old machine booted with the present file and `ip_nonlocal_bind`.

**Cause.** A caller was known by the name and address that it claimed, and both claimed the same. [The earlier fix](replaced-machine-takes-over-links.md) covered only an old file.

**Fix.** A state folder has an id, and a [seat](../seats.md) goes to the one that answers when a peer dials the address. The old machine learns that it has lost its seat, and stops taking part.

**Tests.** `tests/cluster/test_seats.py` and `tests/replica/seating_test.cc`.

**Not covered.** Gateways have no ids, so two gateways that claim one address still take each other's links.
