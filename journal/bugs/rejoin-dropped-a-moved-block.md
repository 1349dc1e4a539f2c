# A returning replica threw away the last sound copy of a block that had moved
Status: fixed

**Found by** a model tester, on the real programs.

**How it showed.** While a replica was away, a file was cloned, and one of its blocks went bad on the others. The replica copied their checkpoint without that block, and freed its own copy. The file gave EIO for good.

**Cause.** Lenders, the replica itself among them, looked for a block only in its present place.

**Fix.** Before a block is given up, each looks for its hash in the whole index. That also serves the mending of a damaged checkpoint.

**Tests.** `NoneIsCopiedAsLostThatTheSinkHasInAnotherPlace` in `tests/volume`.

**Cost.** A read of the index for each batch of blocks that would otherwise be lost.
