# When may a repair delete something?

**Problem.** A review of 0.6.0 found three places where mending a replica could destroy the last sound copy of a block, or leave curable blocks bad. Each needs a block that is damaged
on both peers, so none had been seen. Unit tests show all three, and the programs of 0.6.0 lost the block in a cluster test of the first.

## A checkpoint that is deleted to make room

A replica whose disk cannot hold two checkpoints deleted its own as soon as both peers were *ready*. Ready says nothing of blocks that nobody has read lately.

| Option | Verdict |
|---|---|
| Never delete | A replica with a small disk would never come back by itself |
| Wait for both peers' scrubs to end a pass | Not built. It moves no data, but it needs new messages, so it would not work beside a peer of 0.6.0 |
| Walk our own checkpoint, and borrow each block | Not built. It misses a block that a snapshot or a clone has moved, unless each request searches the peer's whole index |
| **Fetch the source's checkpoint once, and throw it away** | Chosen. It uses the requests that a copy uses. A bad block is asked of the other peer, and then looked for here |

The walk goes in the order of places, like the scrub, so a newer checkpoint does not send it back to the start. It doubles the time and the traffic of this one kind of rebuild.
A refusal usually cures itself: the source has met its damage, hurries its scrub, and borrows the block from the very checkpoint that was not deleted.

The peers are checked again when the walk ends, since it may take hours. The copy is also tried once more first, so that a lack of room which has passed deletes nothing.

## A block that this disk cannot read just now

A read that fails gives zeros, so a search cannot tell "not here" from "not now". The guard read the file's first block, and took that for the whole disk.

My first plan was to refuse whenever a read of the block fails. That keeps a replica out for good over one dead sector, and does nothing for a disk that returns *wrong* bytes for a while.
Instead the lost block now keeps its address, where it used to get a new one full of zeros. Nothing is given up, so nothing need be known. Only if this replica has the block in another
place, or below an index that it cannot read, does it refuse and say so.

## Mending that gave up

A replica that mends its own checkpoint stopped at the first block that no peer had, and so mended none. With a different curable block on each replica, one lost block kept the group down.
It now passes over lost content. That would have been unsafe before the change above: a last disk that misreads for a moment would have replaced its only copy by zeros.

Passing over a lost *index* block would free what lies below it, so the other blocks are then [mended in place](bugs/a-lost-index-block-stopped-all-mending.md).

**Tests.** `LostBlocks.*` in `tests/volume`, from `ARebuildKeepsItsOwnCopyOfOneThatOnlyReadsWronglyForNow` on, and
`test_a_replica_without_room_keeps_a_block_that_both_peers_lack` in `tests/cluster/test_recovery_disks.py`.
