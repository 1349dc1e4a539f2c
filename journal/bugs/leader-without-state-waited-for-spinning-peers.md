# A leader without state waited for ever for a checkpoint from peers that spun

Status: fixed

**Found by** the simulator.

**Cause.** A command spun on two replicas, and the third, which had no copy of the server, was elected. It waited for a checkpoint, since its peers were sound.
They could cut none before a `Kill`, which only a leader with state logs.

**Fix.** A peer that lags by more than any cut explains gives no hope of a checkpoint, so the leader hands over to it. Barring such a replica from
elections would stall a group in which it has the longest log.

**Test.** `VerdictTest.ALeaderWithoutStateDoesNotWaitForEverOnServersThatAreStuck`.

**Cost.** That group stalls for 10 s first.
