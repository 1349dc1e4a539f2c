# All three replicas cut a checkpoint at once

Status: fixed

**Found by** an independent model tester.

**How it showed.** Under light load, replicas that had started together cut within a few entries of each other, every
minute. With a long cut, as of much shared memory, none could stand in for another.

**Cause.** The rule that brings a checkpoint after 60 s had no random part, and ignored the peers.

**Fix.** The time is drawn between 45 and 60 s, and the cut waits up to 30 s more while a peer says that it is cutting.

**Test.** `Schedule.ReplicasThatStartedTogetherDoNotCutTogetherByTheClock`.

**Cost.** An eighth more checkpoints under light load. A replay can be of 90 s of log, where it was 60.
