# Old disks waited for no gateway if the network came late

Status: fixed

**Found by** a model tester.

**How it showed.** Two disks were put back, and the replicas started 7 s before their network. They served the older state at once, though the gateway that knew better came 2 s later.

**Cause.** The 5 s that replicas wait for gateways ran from their start.

**Fix.** They run from when both peers were heard, and begin again if one is lost, unless [it has only restarted](restarting-peer-prolongs-the-wait-for-gateways.md).

**Test.** `NodeLostLogs.TheWaitForGatewaysBeginsOnceThereIsANetwork`.

**Cost.** After a power loss that a gateway does not survive, service resumes 5 s after the last replica is back. It could be sooner if the other two had long been up.
