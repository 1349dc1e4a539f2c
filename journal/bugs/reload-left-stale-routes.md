# A group that moved to another pool was cut off from its old pool's servers

Status: fixed

**Found by** a model tester, who followed the manual's steps while one group's server held a connection to the group that moved.

**How it showed.** That connection hung and new ones timed out. Outside clients were served, and `status` said "protected".

**Cause.** Nothing ever deleted a route. The old gateway kept a blackhole for the address, and servers' own packets are routed by their gateway's host.
The manual's blackhole for the whole range, which the lab had too, stopped all traffic between pools in the same way.

**Fix.** Routes that outlive a gateway carry a protocol number of their own. After each start and reload it lists those, and deletes the ones that its
configuration lacks. That also covers a change made while it was down. For the range, the manual and the lab now use rules that match only packets from outside.

**Not chosen.** Deleting every blackhole that looks like 0.5.0's: those have no mark, and could be the operator's. One for an address that is still carried is replaced.

**Test.** `test_pools.py::test_a_server_still_reaches_a_group_that_has_left_its_pool`.

**Cost.** One listing of the host's routes for each start and reload.
