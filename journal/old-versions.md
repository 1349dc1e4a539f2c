# How does a refused save leave a whole version?

**Problem.** 0.6.0 [kept room](saving-over.md) for a file that had been emptied, and guessed from the pace of its writes when the save was over. That took claims, loans, yields
and periods, and had 18 bugs. A model tester then showed that no rule about room can work: a document that grows by 8 KiB at a quota loses both versions, with no fault and no neighbour.
Nobody knows the new size when the old content goes. The same guessing refused to empty a thin disk image on a half-empty volume.

**Choice.** Keep the old bytes. Keep the room only while the file is open for writing, which is a fact and no guess. A wrong guess now costs spare disk, and not a file.
[The order of eviction](evicting-old-versions.md) and [saves in place](saves-in-place.md) have since been designed anew. None of the options below was timed. They were decided by counterexamples, most of which are now tests in `tests/process/rescue_test.cc`.

## When are the bytes kept?

| Option | Verdict |
|---|---|
| Only near a limit, as first designed | Not built. "Near" is a threshold, and a new version of any size may follow. A save of 10 GB over 1 MB is far from the limit when it begins |
| Until the file is closed, or has regained its size | Not built. An NFS server may open the file for each write, and the refusal comes just after the old size has been regained |
| **Always, until the file has been closed for an hour** | Chosen. Emptying already moved large content to a nameless inode, so it costs one more inode and no copy. The disks hold up to an hour's emptied files more |

## What happens at a refusal?

| Option | Verdict |
|---|---|
| Put the old version back | Not built. It passes the quota if others took the room, and the client may still be writing |
| A snapshot of that one file | Not built. It would have to be taken before each emptying, and such snapshots end with the runtime |
| Clone the old version into a new file | Not built. It takes time in proportion to the size, and fails while any block is lost |
| **Give the nameless inode a name, in one folder of the volume** | Chosen. It is one step, the format stays, and restarts and images keep it. With snapshots that inode is a link in its file's chain of versions, so it may only be read or removed |

The file has left the folders that guarded it, so its own mode would not protect it. The folder is therefore closed to all but the server's user, the server cannot look it up
at all, and its files get no handles.

## Which versions go when room is short?

| Option | Verdict |
|---|---|
| One rescued version for each file, the latest | A client that tries again replaces the whole version with the remains of its first try |
| The first and the latest | The same, if an older one was never removed |
| All, and drop the oldest | Enough tries push out the whole one |
| **All, except what a refused save left. Drop the latest** | Chosen. "Left by a refused save" means that the refusal came before the file was first closed, and that its size in blocks is still the same |

Rescued files do not expire, since each may be the only copy. So a user who provokes refusals on purpose can fill half of their room. That user's further saves then keep only their room, and the alert is on.

## Shared blocks

An old version may share blocks with a clone or a snapshot, and those are already counted once.

| Option | Verdict |
|---|---|
| Take all of it off the server's account | Cloning a file and emptying the clone would then make room out of nothing |
| Count what is shared once, at the emptying | Write, clone, empty, remove the clone: the blocks stay on the account and in no quota, and a loop fills the volume |
| Drop such versions at ENOSPC | That is the moment at which they are needed |
| **Count again in the background, after blocks have lost a holder** | Chosen. It runs when snapshots change, when the volume is nearly full, or when a call lacks room, which then waits for it |

The design said to refuse an emptying only if neither room nor bytes can be kept. One refusal beyond that stays: a file whose shared blocks there is no room to replace.
Emptying it frees nothing, so the save is sure to fail. A refusal leaves the user's file where it is, and a rescue would need the operator.

## Whose descriptor keeps the room?

"While it is open for writing" would make `: > server.log` free nothing for as long as the daemon runs. So a descriptor does not count if it appends, or if it was past the start when
another emptied the file. File servers write at explicit offsets, so theirs always count. A file that is shortened and not emptied keeps nothing: SQLite would otherwise hold its largest size for good.

## What a model tester broke

| Find | Change |
|---|---|
| A save was cut off and tried again. Its fragment replaced the whole version, and was rescued | Emptying replaces only versions that are no larger. A fragment that is already as large as the old version still replaces it |
| A version that was saved in place over the remains of a refused save was taken for those remains | A write after the close ends that |
| A refused stream rescued nothing | A refused attribute counts too, though Samba's own at a quota then rescues a file whose save works |
| A save that cuts its file to a header lost its room, which 0.6.0 kept | A cut to within the first block keeps the room |
| A whole save was followed by a refused stream, and so passed for remains. The next save kept no version of it | Only a refused write marks remains |
| A file that had been emptied, given its new length and closed passed for saved, so a neighbour's save pushed its version out | It must have as many blocks as before too |
| A log filled the room for rescues | [Each owner leaves the others as much as it has taken](bugs/one-file-can-fill-the-room-for-rescues.md) |

## Two saves that still left no whole version

A model tester showed both, and each came from a guess that was left.

**A save was cut off after it had passed the old size,** and its retry was refused. The fragment had replaced the whole version, because we took "larger" for "complete".

| Option | Verdict |
|---|---|
| Notice that the saver's connection had ended before the close | Not built. It is a guess again, and an NFS server has no such moment |
| Keep the version before the last too | Not built. Two fragments, each longer than the last, defeat it, and that is how a large upload fails on a poor link |
| Keep more only near a limit | Not built, for the reason in the first table |
| **Replace only a version of the very same size, and always keep the first** | Chosen. The first had stood for an hour, so one whole version always stays |

This removes the rule that sizes must fall. A file that is saved again and again at changing sizes now has four old versions, where it had one to four. Those that a later one has outgrown go first
when room is short, so under pressure the rule is the old one. At first that held for the eighth of the limit too, which a busy share always fills, and a model tester lost the whole version with the disks nearly empty. Only the ceiling now takes the first. A rescue can now list more files: the test of twenty retries finds the version before the last as well.

**A save cut its file to a header,** and then grew. Such a cut kept the room but not the bytes. It now takes the path of an emptying, and the header is written back. That deleted the separate code for its room,
and makes the cut of a large file one step. Unlike an emptying it is never refused, since `scp` ends a save in place with such a cut, and a refusal would leave the old tail behind the new content.
A cut to a larger size is a save in place.

**Saves in place stay as on Linux.** We worked through the tester's design, which keeps the blocks that an in-order overwrite replaces. It needs either a read and a copy of each old block on the server's thread,
or links that leave the file slower to read until it is next emptied. Every recycled database log would pay that on each round, and the run of writes is a guess that an NFS server's descriptors defeat. It was not built.

## Old versions made rebuilds too large

The gate found the next cost. A server with a limit of 250 MiB saved over 160 MiB of files, and its checkpoint grew to 353 MiB. A disk of 300 MiB, which 0.6.0 could use, was refused as too small.
Where the disks set the limit, the ceiling is only an eighth above it. Where `volume_limit` does, it is twice as high, and ordinary saves now filled that margin.

| Option | Verdict |
|---|---|
| Drop versions when a small disk appears | Not built. The copy would also need a new checkpoint, and a replica that is away reports no room |
| An eighth of the limit for all closed files | Not built. A file that was emptied and closed has no other version |
| **An eighth for the files that are closed and as long as before, oldest first, and always the latest** | Chosen. The latest covers a server that opens the file for each write |

It can cost a rescue if such a server's save has passed the old size, and between two of its writes others complete saves of over an eighth of the limit.

## What was given up

A save that closes its file before it writes, or that cuts it to more than a block, could take its room back in 0.6.0, past the limit. It now competes with other writers, as on Linux.
The first kind is rescued if it loses. [One loss remains](bugs/a-save-that-seems-over-keeps-no-room.md), and [saves in place](bugs/save-in-place-left-neither-version.md) are as before.
