# A block that was bad on all three disks stopped the group

Status: fixed

**Found by** a review of the design for large shares.

**How it showed.** Once the server read the block, no client got an answer again, until the operator exported the other files.

**Cause.** A failed read was always taken for one machine's fault. So each replica replayed, and failed at the same read.

**Fix.** The log names the block as lost, and the server gets EIO. [Lost blocks](../lost-blocks.md) has the options that lost, and what is left.

**Test.** `tests/cluster/test_lost_blocks.py`, whose three tests time out without the fix.

**Cost.** The loader hashes what it reads. A replica that meets damage asks its peers before it leaves service.
