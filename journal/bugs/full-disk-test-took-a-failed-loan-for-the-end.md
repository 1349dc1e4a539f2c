# The test of a full disk failed now and then

Status: fixed. The test was at fault.

**Found by** the last gate before 0.5.0, whose failure kept nine fixes out of that release. Its log is gone. The test then passed 40 of 40 runs on a quiet machine, so those fixes were suspected.

**How it showed.** On a machine with a load of 80, the replica with the full disk was still the primary in 3 of 36 runs, and in 8 of 48 with the programs of 0.5.0.

**Cause.** The test waited for any "No space left on device". With Redis, the first is often that of a borrowed image, while the log still has room and the primary rightly serves.
Each failed loan makes a backup cut a checkpoint, so the next wait ended too.

**Fix.** It waits for an error that is not a loan's. Its assertions are unchanged, and it then passed 60 of 60 on the busy machine. A model tester confirmed that it is as strict.
