# A new replica can wait for good for its memory to be compared
Status: open

**Found by** the simulator, once in about 20,000 seeds of `seats`: 32806, on 52a983dc and on 3406970f. It has not been shown on real processes.

**How it shows.** A seat moves, the primary changes, and the new replica copies the former primary's checkpoint. For the 100 s that the seed waits, `status` says that its memory "has yet to match the primary's", so the group is not protected.
No replica commits a checkpoint in that time. The group has a primary, and nothing is lost.

**Cause.** It is not known. The trace suggests a sweep or a loan that began before the election and never ends.

**Test.** `simulation_endless_sweep` is the expected failure. It runs that one seed, so a change to the cores may make it pass without a fix.
