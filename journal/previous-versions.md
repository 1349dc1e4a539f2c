# Previous versions

**The problem.** A version of a share was a full copy: a week of them did not fit beside a share that filled 40% of its volume. And `cp -a` of a live share is not one moment.

**What made it hard.** The store is a copy-on-write tree, so a snapshot looks free: keep the old root. But addresses differ between replicas, and only places and hashes agree.
A transfer rebuilds a tree place by place, so it would turn 100 kept roots into 100 copies. The scrub would read each block 100 times. And the space in use, which decides ENOSPC
and so must be equal on all replicas, would depend on when each had cut.

| Option | For | Against | |
|---|---|---|---|
| Keep old roots, and count references by address | The usual design | Transfer, scrub, mending and accounting must all learn of sharing | Not built |
| Links to whole subtrees, with lazy counts. A snapshot clones a file at its first change | A clone of any size is instant. One mechanism | Links at every height reach the tree's core and the transfer. One changed block splits a subtree into 256 counted ones, for 2 more blocks of index | Not built |
| A map of extents for each file | No change to the tree | Needs an ordered structure on disk. A database's first write after a snapshot would copy a million extents | Not built |
| **Links for single blocks; versions that hold only what was displaced** | A link is to the lower layers what a blank block already was: nine lines changed there. Snapshots need no counts, and one changed block costs one block | A clone takes time by its size. A read in an old snapshot may look in each later version | Chosen |

Two finds made the chosen one small.

- *Freeing a version is punching a file.* What it holds goes to the version before it by the very rule by which a live file's blocks go to its last version. So the reaper, which frees deleted files in shares, needed no merge of its own.
  Emptying a huge file uses the same trick: its blocks become a version that no snapshot sees.
- *A long FICLONE needs no lock.* It takes a snapshot that is dropped from the start, and lasts while the call holds its source.

## Mappings

Stores reach the volume at moments that differ between replicas, so writing them back must not make a version or take room. A page whose block is shared now counts as a hole, which every replica
already filled at the same first store. A snapshot protects the open pages again. Evicting them would have been less code, but costs time for all that was ever written.
Samba's busy databases are stored to by thousands of processes without faults, and taking that back visits each. They lie in scratch, so a snapshot leaves mapped scratch files out.

Other scratch files are kept like data. An inode does not know where it lies, and a mark that was missed when a folder moved would have given wrong answers.

## Wrong guesses

- A version first marked a hole by a link with the number 0. An index's hash leaves addresses out, so that link hashed like no entry at all. Every running replica was right, but a transfer skipped the mark, and the
  rebuilt copy showed later bytes in an old snapshot. The property test's first seed found it, because it checks a transferred copy too.
- Taking a snapshot edits no block, so an idle group saw no change, and `export --snapshot` settled for a checkpoint from before it. An independent model tester found that.
- The reaper cannot know how much a file with links will free, so it promised nothing. Another tester then copied a file, removed the copy, filled the volume and saved over the file, which was left empty.
  Promising all would let clones of one file lift the limit without end. So where room is short, the call that empties such a file now frees it itself, in shares.
- The same tester punched one byte from each block of twenty clones, and stored 422 MiB in a volume of 64: cutting had never needed room. And `status` said that snapshots held 400 MiB of 22, since it counted links. The pool now counts versions' links apart.
- "The lower layers need know nothing" was wrong once. A block that had rotted on all three disks was cloned, and then read. The runtime named it by its new place, the checkpoints had it in the old one, so each replica took its peers
  for sound and left service to copy from them, for good. When the server itself waits for a block, replicas now look for its hash in every place. Having the runtime list its moves would be quicker, but the list has no bound.
  The first fix let the periodic look for lost blocks ask by place alone. That declared the block found, in the very entry that was being run again for its loss, which then ran for ever.
- Keeping a displaced block of zeros would have broken `fallocate`'s promise on a full volume. Whether zeros are blank or stored differs between replicas, so their hash decides.
