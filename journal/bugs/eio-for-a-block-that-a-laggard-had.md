# The server got EIO for a block that a replica which was catching up had
Status: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A block was bad on two replicas. The third had it in its old checkpoint, was copying a newer one, and could not be dialled. The read gave EIO, and later the right bytes.

**Cause.** `Losses::fate_of` took a peer that offered no checkpoint for one that had none.

**Fix.** Only an answer counts. A replica without a checkpoint now answers that it lacks the block.

**Tests.** `LossesTest` in `tests/replica`.

**Cost.** Beside an empty replica of 0.5.0, which does not answer, the read waits until that one is rebuilt.
