# With no gateway told, an empty and an old disk lose a write that `exec` confirmed

Status: open

**Found by** the model tester who found [the same for two bad logs](two-bad-logs-lost-a-commands-write.md).

**How it shows.** Every gateway is cut off, but keeps running. `exec` is answered once all three disks have its write. Then one disk is emptied, one is put back to a snapshot, and the third replica is away. The two serve without the write.

**Cause.** They see just what they would if the restarted replica's disk were current, and the gateways had been told everything. Two old disks do the same.

| Way | Against it |
|---|---|
| A log that is not whole goes on only with a peer that has not restarted | Two live replicas would then need `trust` whenever both restarted and one log was damaged, which `OneGoesOnWithAnyWholePeer` forbids. Two old disks would still lose the write |
| Never answer a command unless a gateway knows | It ends the loss. `exec`, `restart` and `reload` would hang while no gateway is within reach, as during their maintenance |

**Test.** `AnEmptyAndAnOldOneKeepWhatOnlyTheThirdKnows` in `tests/log/node_test.cc` is the expected failure.
