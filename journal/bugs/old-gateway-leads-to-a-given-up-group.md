# A gateway that knows only a lost fleet's machines leads clients to them

Status: open

**Found by** reading, while [a related bug](given-up-group-served-after-a-power-loss.md) was fixed.

**How it shows.** A group is restored after half or more of the fleet's machines were lost. A gateway has the applied file from before that, since it was taken out of the fleet for the restore, or its disk was put back. Its own file is as old.
It starts while a majority of the old machines answers, and none that took part in the restore does. Clients that are routed to it get the old files, and their writes are gone once they are routed elsewhere.

**Cause.** Those nodes are a whole fleet by themselves. They hold the same bytes and get the same messages as in a fleet that was never restored, which must serve.

**What was fixed.** It used to take only the old group's three machines, in a fleet of any size, since a gateway went by its stored file at once. It now waits for a majority of the machines, or for another gateway that has had one.
That costs time if all of a pool's gateways restart while half of the machines are off. [The decision](../fleet-identity.md#what-a-gateway-may-go-by) has the options.

**How to avoid it.** Give such a gateway a file that lists only the new machines before you start it.

**Test.** `test_a_gateway_that_knows_only_lost_machines_does_not_go_to_them` in `tests/cluster/test_fleet_restores.py` is the expected failure. `test_a_gateway_with_an_old_disk_does_not_go_to_a_given_up_group` shows the fix.
