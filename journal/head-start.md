# Must a joiner wait for the disks?

**Problem.** At the hot load on ordinary hardware a replica was ready again after 22 to 35 s, where 15 is the target. It did four things in a row, of which only one needs the disks.

| `peak-ordinary` at dc86395c, on a quiet machine | s |
|---|--:|
| The source finishes a routine checkpoint, which is too old for the joiner | 7 to 8.5 |
| It writes the next, and the joiner copies that at the speed of its own disk | 8 to 10 |
| The joiner restores | 0.7 |
| It runs the log that arrived meanwhile | 5 to 14 |

**The limit.** A replica is whole only when its disk has the checkpoint. That is 1.05 GB, and the log leaves 173 MB/s, so it takes 6 s on each disk, side by side. With the start and the cut, that is about 7.5 s.

**Method.** A throwaway script ran `bench/table`'s rig, and printed each disk's bytes, each replica's state and stage times, the window's tightest backlog and the clients' waits every second.
Every figure is one run at full size with all replies checked, on 32 quiet cores unless it says otherwise. Old and new were not timed in turns.

## The head start

The sink stops waiting for its disk in the copy's last GiB. It then *stages* the copy: it writes down its roots, lets go of the store's lock, and syncs. A runtime opens that copy from the page cache, and runs the log.

| Option | Verdict |
|---|---|
| A running replica with no checkpoint, which the group knows of | Not built. It is a new state for elections, sweeps, doubts and the fallback log. It would gain nothing, since it may not be called ready |
| **Nothing outside the lifecycle sees the runtime until the commit** | Chosen. To the group, the replica has restored and replayed in no time. So no model changes |
| The runtime syncs and commits the copy | Not built. Its death would lose the copy, and earlier runtimes need the sink's way all the same |
| The joiner commits before its source | Not built. It would gain up to 2.5 s. But a source that crashed could cut other memory at that entry, and its sweep would then [clear a wrong copy](one-rejoin.md) |

Three things had to be kept from the runtime that runs ahead.

- **The old checkpoint's blocks.** The manifest still names them, so the staged file lists them, and they stay until the runtime's own first commit. A disk without room for that gives no head start.
- **The map's layers.** The sink may write one after the runtime has opened the copy. So the runtime reads the manifest again before its first commit.
- **Deaths.** Their count belongs to a checkpoint, so any failure only ends the head start. If a runtime took the whole replica down, each attempt would do the same. A staged file that was left behind therefore rules out the next head start.

## The cut that is given up

| Option | Verdict |
|---|---|
| The joiner takes the checkpoint under way, and the log since | Not built. [It wins only early in that checkpoint](untouched-memory.md#what-is-left-at-the-hot-load), and reads the primary's disk |
| **The source ends its sync, and cuts again** | Chosen. It does so once between commits, if its log has room and no peer waits for the first |

What the first had yet to sync stays marked. The second passes over steps that hold none of its blocks, or on a slow disk it would write both.
Our first draft of that dropped their marks, which would have lost blocks that were written between a cut and its marking. We saw that by reading.

A trace with two joiners showed another fault: the source gave up the cut that one was syncing, for the other's later wish.

## Results

The two changes were measured together. The columns show which part each removed.

| | Awaiting, s | Copying | Restoring and replaying | Ready after | Worst wait, ms |
|---|--:|--:|--:|--:|--:|
| Ordinary and 2 ms apart: dc86395c, three runs on another machine | 8.5 | 10.2 | 12 to 15 | 31 to 35 | 265 to 490 |
| The same with both changes, first crash | 0.2 | 11.3 | 0 | **12.6** | 104 |
| Its second crash | 3.4 | 10.4 | 0 | **15.5** | 127 |
| A tenth to spare: dc86395c | 15.2 | 18.4 | 9.4 | 43.5 | 236 |
| With both, and [the disk's turns](disk-turns.md), on 14 cores | 0 | 14.3 | 0 | 14.9, but the source then copied too | **1,499** |
| And with time for a source to catch up, on 14 cores | 0 | 17.9 | 0 | 19.3 | **685** |
| Disks of 0.7 times the input and a log of 1 GiB, with the turns, on 18 cores | 10.1 | 37.2 | 0 | 48.1, but the source then copied too | **8,650** |

The copy itself took 3 s, at up to 450 MB/s. Comparing memory took 0.7 to 0.9 s, so we left it as it is.

## Why uploaders wait in a rejoin

No bound of the window closes: `held_by` was empty in nearly every second. A commit needs two disks, and a rejoin keeps two busy.
With a tenth to spare, a commit took 8 ms while only the source wrote, 24 ms while the joiner did too, and 35 to 45 ms once hurried work had a fixed share.
Uploaders' own TCP then sends less, and the input falls from 158 to 148 MB/s. That share came to 73 MB/s of a disk that had 65 to spare.

**A source fell behind, and copied from its own joiner.** Its log lagged by a second while the other two committed. The primary's card was full, so the leader had it skip its backlog as soon as the joiner could be a source.
The joiner would then have fallen behind in turn. A replica that has lent in the last 10 s is now spared that skip. The run after that change does not prove it, since its source never lagged.

## What stands in the way

- **The source's sync is now the whole rejoin.** It wrote 1.4 GB at 130 MB/s. We suppose that the excess is what the first cut and the server had left in the same steps.
- **The second crash waited 3.4 s,** until the primary had committed a cut of its own. By reading, the source [kept the last agreed checkpoint](keeping.md) meanwhile.
- **The primary cannot borrow the joiner's checkpoint,** since it did not freeze its files at that entry. So a backup writes another just after the rejoin.
- **On disks slower than the input** the two quickest set the pace, so a source falls behind by the checkpoint's share. [That is open](bugs/hot-rejoin-with-a-small-log-stalls-clients.md).
- **A large copy was not measured again.** Only its last GiB gains from the head start.

**Cost.** Up to a GiB more waits in the joiner's page cache. If the source fails before its commit, the head start is lost, though the blocks are not.
