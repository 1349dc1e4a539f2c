# After `move --dead`, two live old members can serve through a restarted gateway

Status: open

**Found by** the model of [seats](../seats.md).

**How it shows.** The operator vouches that a replica is dead, while it and the third are alive behind a cut. A gateway restarts on their side, and they serve through it beside the new majority.

**Cause.** Only the gateways' memory shuts the old members out. A gateway that stored the seats, and reported one only once it had, would close this for `move --dead`, unless its disk was lost too. That has not been built.
It would not help after `trust`, which asks no gateway.

**Test.** `fails seats DEAD RESTARTS=0 GATEWAY_RESTARTS=1` in `models/check`.
