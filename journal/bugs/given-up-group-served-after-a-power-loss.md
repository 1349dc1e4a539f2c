# After a restore and a power loss, the given-up group served

Status: fixed

**Found by** a model tester.

**How it showed.** The gateway and the three old machines were up first. A client read an old file, and had a write confirmed that was gone once the other machines were up.

**Cause.** A gateway stored nothing, and after a second it went by whichever machines had answered.

**Fix.** A gateway stores the applied file, and a restore needs each of the group's gateways. One that starts waits for a majority or another gateway, and so does `exec`. [The decision](../fleet-identity.md) says what remains.

**Test.** `test_a_gateway_does_not_go_to_a_given_up_group_that_is_first_back` in `tests/cluster/test_fleet_restores.py`.

**Cost.** A restore is refused while one of its gateways is down. A gateway needs a majority of the machines, or another gateway, at each start.
