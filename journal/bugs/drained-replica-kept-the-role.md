# A drained replica could win an election, and keep the role

Status: fixed

**Found by** a model's review of the code, after Node's test once ended with the drained replica leading.

**Cause.** Reluctance to stand had one degree, so a drained replica tied with one that lagged a little. Having won, it waited
for that one to come within 25 ms, which under load it need never do.

**Fix.** A replica that is drained or not ready stands after one that merely lags. A drain waits for its successor as
`switchover` does: 2 s for it to draw level, and then only until it is within 250 ms.

**Test.** `VerdictTest.ADrainedReplicaStandsAfterOneThatLagsALittleAndSoonLeavesForIt`.

**Cost.** If only such a replica can win, the election takes 15 ms longer on a near network, and at most 75 ms.
