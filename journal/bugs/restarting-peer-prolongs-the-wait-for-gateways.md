# A replica that keeps restarting prolongs the wait for gateways

Status: open

**Found by** reading.

**How it shows.** After a power loss with a gateway down, the replicas wait 5 s for it. If one of them restarts more often than that, the other two never serve.

**Cause.** Each loss of a peer begins the wait again, since [there may have been no network](no-wait-for-gateways-after-a-late-network.md).

**What failed.** bc210bee summed the time in which both peers were heard. A model tester used that up with two flaps of 1.2 s, and two old disks then served before the gateway that knew better was back. It was undone.

**To try.** Begin the sum again only when both peers are lost.

**Test.** `NodeLostLogs.APeerThatComesAndGoesDoesNotProlongTheWaitForGateways`, an expected failure.
