# `restart` moved to a runtime that a stopped replica could not run

Status: fixed

**Found by** a model tester, in a roll from 0.5.0. Two replicas were rolled and started once more, while the third was down with the old release. `restart` moved the group.
The third could not take part until it was upgraded, and the way back was closed.

**Cause.** What a peer has installed is kept only in memory, and `choose_runtime` passed over a peer that it had never heard.

**Fix.** Such a peer is an obstacle, which `status` and `restart` name. A second model tester found that a replacement inherited what its predecessor had said. That is now forgotten when the name changes.

**What is left.** A stopped replica that gets an older package, or a replacement under the same name that has one, is taken at the last word heard. It is then unfit until it is upgraded, and harms nothing.

**Test.** `RuntimeChoice.AGroupMovesOnlyOnceEveryReplicaHasSaidThatItHasTheRelease`.

**Cost.** A group that has lost a machine for good keeps its runtime until that is replaced, as the manual says.
