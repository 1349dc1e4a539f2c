# What does the server get for a block that no replica has?

**Problem.** One bad block on all three disks stopped the group for good. Each runtime failed as it read the block, found no peer that had it,
replayed, and failed again. A bare server would have got EIO for one read. But each copy must get that error at the same call, and one of
them may still have the block in memory.

## Options

| Option | Verdict |
|---|---|
| Put a mark in the block's place in the tree | Not built, though it was my first choice. Rebuilds would work again, and nothing else would need remembering. But the mark replaces the hash, so three disks that fail for a minute, behind one controller say, would lose data for ever |
| Log that the call at a given point fails | Not built. It is atomic for free. But each retry by a client would cost another replay |
| Let the waiting runtime go on with EIO | Not built. It saves the replay, but a later replay must then fail at the same depth of the same call, whatever it has cached |
| **A replicated list of lost blocks, changed only as an entry opens** | Chosen |

The list changes in two ways. The loader now checks hashes, so it finds the block while the thread is parked. The primary asks its peers, and
logs the loss with the end of the load. Nobody else waits. If the server's own thread finds the block, the entry is already running. That needs a
control that reaches back, voids later digests, and never passes released output. A `Kill` has all that, so this is a `Kill` of no process.
On an idle group it paused the client for 0.2 s. Under load it takes a replay from the last checkpoint.

A peer that is silent may have the block, so then the read waits. A peer whose checkpoint has something else in that place may be able to make
the block again from its log, so that counts as having it.

The list goes by place and hash, not by hash alone: other blocks may have the same content. And an entry leaves it when the block is written, since
restoring the file from a backup gives the same hash in the same place.

## Metadata

A change must fail before it begins. So each checks first that its file's index is whole. Blocks below a lost index cannot be listed, and so cannot be freed.
Leaving them marked as used would make a rebuilt replica count its room differently. So such a file only loses its name.

A test loses each block of a small volume in turn, and runs twelve calls on a warm copy, a cold one, and one without the loss that skips the failed calls.
It found that removing an empty file searched on for the next object, into a lost block, halfway through the change. That search is now bounded.

## What is left

[Rebuilds](bugs/lost-block-stopped-rebuilds.md) and [mapped libraries](bugs/lost-block-of-a-library-ended-the-runtime.md) were left at first, and have been mended.

- If the primary has the block in memory and answers with it, the backups cannot follow. Unless the block turns up, they give up after 5 s, and copy a later checkpoint.
  If the primary dies before that, nobody can repeat what clients saw.
- No server starts without the root folder's inode, or the block with the size of the runtime program.

The simulator loses a block on all disks in some runs, leaves it in a quarter of the caches, and brings it back later.
