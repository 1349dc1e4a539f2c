# How does saving over a file always work?

0.7.0 kept the claim, and replaced the loans, yields and periods of this page with [old versions](old-versions.md).

**Problem.** A program saves by emptying a file and writing it again. If the room goes to someone else in between, both versions are lost.
Linux allows that, but the manual promises better. Model testers broke the promise in six ways, after two earlier fixes.
Each had inferred the freed room from the volume's one count, which the reaper, index blocks and versions move too.

## What is kept

| Option | Verdict |
|---|---|
| The fall in the volume's use, for the folder | The earlier design. A neighbour took it, quotas knew nothing of it, and it was once a block short |
| Leave the old blocks in the file, as blank ones past its end | Not built. It rewrites the whole index of a cold file in the call, and `stat` would show them |
| **A claim: the file may fill as many holes as it lost blocks, whatever the limits say** | Chosen. It is counted in the file's own blocks, so nothing else can move it. Others see it as used |

A claim keeps the index too, by its upper bound. Otherwise a user could cut a dense file and write it back with one block in each 256 MiB, which takes three times the room.
A snapshot between two writes shares the block in which the first ended, so that one may be copied beyond the limit. So may [any others](bugs/snapshot-amid-a-save-lost-the-file.md) that fit below the ceiling.

## For how long

No call says that a save is over. `: > FILE`, to make room, makes the same calls as the start of `: > FILE; cat NEW >> FILE`. A daemon that was started over its old log looks like an upload that has stalled.
So one of three things must give: the others get the room, the save finishes, or the limit holds.

| Option | Verdict |
|---|---|
| The room is free at once | The save can be lost |
| It is kept until the file is closed | A database that trims its log would hold the room for good, and a save that closes the file first is still lost |
| It is kept while the file is written to in each minute | Built first. A model tester ran SQLite's `VACUUM` and then updated a row every 10 s: 12 KiB counted as 38 MiB, for good |
| It is kept while the file regains a thousandth, or 1 MiB, in each minute | Built second. Model testers [lost three kinds of save](bugs/three-kinds-of-save-keep-no-room.md), and [one that was begun anew](bugs/save-begun-anew-lost-its-room.md) |
| It is free at once, and the file may still pass the limit | Repeating that stores any amount, past a quota and past the disks |
| **It is kept as in the second build, and then lent, below a ceiling** | Chosen. The limit gives, by a bounded amount, and only if a save really returns after its room was used |

## How loans are bounded

| Option | Verdict |
|---|---|
| Stop a returning save at twice the limit | Not built. It fails if the limit was lowered to under half the use, though nothing was added |
| **Nothing stops a save. Loans that do not fit between limit and ceiling count as used** | Chosen for the volume. Cutting and lending leave the sum of use and loans as it is, and all else needs room, so that sum stays below the ceiling |

Twice the limit lets one file that fills the volume be emptied with all its room free at once. The disks give files at most three quarters of their share, so an eighth more still leaves a margin.
A loan that counts as used must end some time, or emptying a log that has filled the disks would never free them.

| Option for quotas | Verdict |
|---|---|
| As for the volume | Built first. No save was lost, but `: > A`, writing B and writing A again stored twice the quota. A quota guards users against each other, so it must not give |
| Stop a save at the use when its own file was cut | Not built. Of two saves that overlap, the second fails |
| Stop it at the quota's use before any of its room was yielded | Built second. Four of 24 random runs crept past the quota: index blocks may pass it a little, and each such peak could then be filled with content |
| **Count the room while the save is open and silent. After that, all growth takes from the yielded room first, and the save gets what is left** | Chosen. A daemon that never writes to the log that it has emptied holds that room until it exits |

[What remains](bugs/a-save-that-seems-over-keeps-no-room.md) cannot be told from making room.

## Saves in place

`scp`, and many SMB and NFS clients, overwrite a file from its start and never empty it. The old version goes with the first write, so that is the last moment to refuse.
A database that rewrites its header makes the same call.

| Option | Verdict |
|---|---|
| Any write within a file's length may pass the limit | Not built. With snapshots, the limit would simply be the ceiling, and the same loss would come there |
| A write-only descriptor may copy shared blocks up to the ceiling | Built first. It kept nothing for holes, left out clients that open to read and write, and let two saves count on the same room |
| Refuse any write to the start unless all the file would fit | Not built. A disk image with holes would fail far below its quota |
| A long first write by a descriptor that has read nothing is admitted like an emptying, or refused with all that follow | Built second, and undone. It kept every file whole under `scp`, but a model tester showed [four things that it broke](bugs/save-in-place-left-neither-version.md) |
| **Nothing is refused ahead. Any descriptor may copy shared blocks while its writes go in order from the start** | Chosen. It refuses nothing that worked before. Holes are not covered |

## What checks it

`AtALimit` runs each kind of loan against a volume's limit, full disks, a user's quota and a folder's, and tries to pass each. `TakeNobodyAboveTheQuotaOrTheUseBefore` abandons and resumes saves at random.

`RandomCalls` in `tests/process/saving_test.cc` leaves saves half done among other users' calls, clones, snapshots and changing quotas, on a volume of 4 MiB.
Each save must end whole, each refused call must leave all files as they were, and each user's count must equal a recount.
Two of its first 120 seeds failed. A save had called `fallocate`, and a clone of the unfinished file then shared those blocks. Such a clone now gets holes for them.
