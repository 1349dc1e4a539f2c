# No replica could be rebuilt while one block was bad on the others

Status: fixed

**Found by** the author of [lost blocks](../lost-blocks.md), who left it open.

**How it showed.** A replica with an empty disk began a copy again and again. The group had two copies of everything until the operator deleted the
file. For a lost index or inode block, deleting did not help.

**Cause.** A source failed the whole transfer at a bad block, and a sink could commit only a whole tree.

**Fix.** The source says which blocks of an answer are bad, and the sink asks the third replica for them, and its own old checkpoint. If neither has one, the first attempt
still fails, since the source's next checkpoint may not need the block. The second stores its place and hash over a block of zeros. The copy is then
damaged exactly as its source is, so the log's list of losses, the scrub and borrowing all work as before.

What lies below a lost index block cannot be listed, yet counts against the server's room. So the offer has the source's count, and the sink makes up the difference with blank blocks.

| Option that lost | Why |
|---|---|
| Skip only what the log calls lost | It names only blocks that the server has needed. Most are found by the scrub, or by the copy itself |
| Wait until both peers have said that they lack it | With one peer gone, the group would stall for one block. Reads of it still wait for that peer |
| Skip any block | A replica with an older version of a file would give it up for a lost index, and a copy without the root folder is of no use. Both are refused |

**Test.** `LostBlocks.EachIsCopiedAsLostAndTheCopyActsAsItsSource` loses each block of a volume in turn, copies it twice over, and compares twelve calls, the room and
the hash. Three more cover borrowing and the refusal. `tests/cluster/test_lost_blocks_rebuilds.py` does it with real processes.

**Cost.** A replica that is rebuilt gives up its own bad copy of the block, which might have become readable again.
