# A repair could delete the last sound copy of a block

Status: fixed

**Found by** a review of the code.

**How it showed.** A block is damaged on two replicas. The third deletes its checkpoint for lack of room, or cannot read that block while it is rebuilt. The block is then lost everywhere.

**Cause, fix, tests and cost.** See [when a repair may delete something](../last-copies.md).
