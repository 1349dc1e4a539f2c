# A gateway with an old disk leads clients to a given-up group

Status: open

**Found by** reading, while [a related bug](given-up-group-served-after-a-power-loss.md) was fixed.

**How it shows.** A group is restored on other machines. A gateway has the file from before that, since it was taken out of the fleet for the restore, or its disk was put back. It starts while only the old group's machines answer, and no other gateway does. Clients that are routed to it get the old files, and their writes are gone once the other machines return.

**Cause.** Nothing that those nodes hold shows the restore. They see the same as in a fleet that was never restored, and has lost its other machines.

**What was weighed.** A gateway that always waited for a majority of the machines would be right here. But it would serve nobody after a restart with half the machines off, though its groups work. [The decision](../fleet-identity.md) has the options.

**How to avoid it.** Empty such a gateway's state folder before you start it.

**Test.** `test_a_gateway_with_an_old_disk_does_not_go_to_a_given_up_group` in `tests/cluster/test_fleet_restores.py`, an expected failure.
