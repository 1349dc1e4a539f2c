# A removed gateway's lease was forgotten

Status: fixed

**Found** by reading, while modelling a move between pools. It was not seen in a run.

**Symptom.** If a primary was replaced within 640 ms of a reload that removed a running gateway, that gateway could still pass the old
primary's packets after the new one had begun, against promise 3.

**Cause.** `GatewayRoster::configure` dropped all that it knew of the gateway, and so votes did not list its lease.

**Fix.** The roster keeps such a lease until it ends. Telling operators to stop the gateway first would not do, since in a move between
pools it goes on carrying other groups.

**Test.** `Fence.AGatewayThatIsRemovedKeepsItsLease`. **Cost.** None.
