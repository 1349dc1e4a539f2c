# After `trust`, two live old members can serve through a restarted gateway

Status: open

**Found by** the model of [seats](../seats.md).

**How it shows.** The operator vouches that two replicas are dead, while they are alive behind a cut. A gateway restarts on their side, and they serve through it beside the new majority.

**Cause.** Only the gateways shut the old members out. `trust` cannot wait for them, since they may be what is gone. So a gateway that was behind the cut all along serves the old members too, restarted or not.

**What was fixed.** The same held after `move --dead`, of which every gateway does hear. A gateway now stores each move once it has settled, and begins from those seats, so it no longer calls the old holder.
That is left open only for a gateway that has no state folder, loses its disk, or crashes before that one write has ended. Holding its reports back until then would have made a repair wait for every gateway's disk.

**Test.** `fails seats DEAD RESTARTS=0 GATEWAY_RESTARTS=1` in `models/check` has a gateway without the move on its disk, and the claim holds with `STORED_SEATS`. `test_a_gateway_that_restarts_beside_the_old_members_does_not_serve_them` in `tests/cluster/test_seats.py` shows the fix.

**Cost.** A gateway writes one small file for each move.
