# Which old version goes when something must?

**Problem.** [Old versions](old-versions.md) had gained a rule for each find: equal sizes replace each other, what a refusal left is not kept, outgrown versions go first, and rescued files go at the ceiling.
A model tester then lost a document to four of those rules, and diverged all three replicas through the bookkeeping of another. No call says that a save is complete, so each rule was a guess that deleted something.

**Choice.** Every emptying keeps a version. A version goes only when a bound is passed, one at a time, and the guesses only order them (`saves.cc`). A refusal that finds one gone names the file.
The order is a function of each file's record, and one function enters and removes it, for a change and for a restore alike. Nothing below was timed.

## What makes two versions the same?

| Option | Verdict |
|---|---|
| Equally many blocks | The old rule. A save that allocates first has them all before it has written any |
| Compare the blocks' hashes | Not built. It reads both indexes on the server's thread |
| **A running hash of the changes since the emptying** | Chosen. A mapping, a clone or a zeroing ends it, and the first version has none. So it errs only towards keeping |

A duplicate of a rescued file is dropped when it would be rescued, and not when it is kept. Otherwise the operator could remove the one copy in between.

## What happens to the remains of a refused save?

With Ganesha, a whole file with a refused append makes the same calls as a refused save.

| Option | Verdict |
|---|---|
| Keep none | The old rule. It lost that file |
| Rescue the first and the latest, and replace the latest | Not built. It deletes a rescued file on a guess |
| Rescue all, up to the owner's share | Not built. A program that retries with new bytes spends the share that her next document needs |
| **Rescue all, but a second refusal in a row only up to half of the share** | Chosen |

## Which of a file's versions?

A file keeps four. The first and the two latest stay, and of the others the one that is longer than all later ones by most. "The largest" lost a document that had been trimmed and whose next saves were cut off, since its first version was the largest.
The same lead says which of a file's last two goes: the latest stays unless it is under half of the first.

## Whose?

| Option | Verdict |
|---|---|
| The owner who has most, whatever the version | Not built. One large open save would go before a hundred finished ones |
| **By rank, and then by owner** | Chosen. A user who keeps many emptied files open can push out others' closed ones, and those are named if they are refused |

## How much may finished saves keep?

This is the one place where a guess still drops a version below the ceiling, because every rebuild copies them.

| Option | Result with 160 MiB saved over, a limit of 250 MiB, and a disk of 300 MiB |
|---|---|
| An eighth of the limit, as before | About 27 MiB of versions. On an empty volume it drops versions that a refusal at a quota could use |
| All the room below the limit | About 59 MiB. The replica with that disk ran out of space in three runs of three |
| **Half of that room, or an eighth** | Chosen. It caught up in three of three |

A first draft let this bound take the first version of the only such file. The test of four longer and longer fragments caught that.

## Blocks that only versions share

| Option | Verdict |
|---|---|
| A third count in the pool | Not built. It changes a format that older runtimes write |
| Give each link an equal part of the block | Not built. Cloning and emptying would make room out of nothing |
| Drop such versions before giving ENOSPC | Not built. That is when they are needed, and rescued ones cannot go |
| **Add up the versions' links during the background count** | Chosen. A clone is one run of the pool, so the sums are small, and they end with the count |

## When does the kept room end?

A timer for every file would end the promise to a Samba or SFTP save that stalls. So the descriptor says what it was opened for: one that is unused when the file is emptied keeps the room until it is closed.
One that was in use, as a database's is, keeps it for 10 s after the last change, and an NFS server's for 40 s. The runtime looks at that as each entry begins, so no timer wakes an idle group.
