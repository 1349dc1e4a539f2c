# A replica that keeps restarting prolongs the wait for gateways

Status: fixed

**Found by** reading.

**How it shows.** After a power loss with a gateway down, the replicas wait 5 s for it. If one of them restarts more often than that, the other two never serve.

**Cause.** Each loss of a peer begins the wait again, since [there may have been no network](no-wait-for-gateways-after-a-late-network.md).

**What failed.** bc210bee summed the time in which both peers were heard. A model tester used that up with two flaps of 1.2 s, and two old disks then served before the gateway that knew better was back. It was undone.

**Fix.** That time is summed only across a break in which one peer was heard throughout, and after which the other has a new incarnation. Any other break begins the wait again.
Beginning again only when both peers are lost would not do: a link that flaps between two replicas and the third would still use up the wait.

**Cost.** A gateway's 5 s may come in pieces, while the third replica keeps restarting.

**Tests.** `NodeLostLogs.APeerThatComesAndGoesDoesNotProlongTheWaitForGateways`, and `AFlappingNetworkDoesNotUseUpTheWaitForGateways` for what failed.
