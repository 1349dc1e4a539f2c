# Both backups waited 5 s for a lost block that had turned up again

Status: fixed

**Found by** the simulator, in seed 4095 of 3406970f.

**How it showed.** A block went bad on all three disks for 0.9 s. The primary still had it in memory, and answered from it. Both backups stopped in that entry, and stayed there long after the block was sound again.
`status` called them ready for half a second, and then said that they were repeating a long computation. When the primary's path to its gateway began to drop large frames, it had nobody to hand over to, and promise 4 was missed. No answer was wrong.

**Cause.** A replica whose server waited in mid-entry asked about the block once. If all three lacked it, it waited for the primary's `Kill`, which a primary that has the block in memory never logs, and gave up after 5 s.

**Fix.** It goes on asking twice a second, and mends its copy as soon as any replica has the block. `status` says at once what the server waits for.

**A wrong guess.** The words of `status` pointed to the model's spinning job. The trace did not show lost blocks, and now does.

**Tests.** `LossesTest.AServerWaitsNoLongerForALostBlockThatHasTurnedUp`. In that seed both backups are ready 0.8 s after the block is back. Either half of the fix would probably pass the seed, and only the simulator runs the new words of `status`.

**Cost.** Up to ten more questions to the peers for each such wait.
