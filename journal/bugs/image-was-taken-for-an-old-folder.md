# An image was taken for a state folder of 0.2.0

Status: fixed

**Found by** a model tester. Given a new image as `--state`, `prefill` and `replica` advised stopping all three replicas for an upgrade.

**Cause.** `who_wrote` took any volume without stamps for 0.2.0's.

**Fix.** It refuses an image, and names `init --image`. Every command that opens a state folder asks it.

**Test.** `StateStamps.AnImageIsNotTakenForAnOldStateFolder`.
