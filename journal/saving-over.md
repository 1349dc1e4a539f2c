# How does saving over a file always work?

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
A snapshot between two writes shares the block in which the first ended, so that one may be copied beyond the limit. So may [a few others](bugs/snapshot-amid-a-save-lost-the-file.md).

## For how long

No call says that a save is over. `truncate -s 0`, to make room, makes the same calls as an NFS server that will write a moment later. One of three things must give.

| Option | Verdict |
|---|---|
| The room is free at once | The save can be lost |
| It is free at once, and the file may still pass the limit | Not built. Repeating that stores any amount, past a quota and past the disks |
| **It is kept for a minute** | Chosen. It costs time, and only after `truncate` or `ftruncate` with no write before the close |

| Option for a file that stays open | Verdict |
|---|---|
| Until it is closed | A database that trims its log, or a log that is rotated by copying, would hold the room for good |
| A fixed minute | A slow upload would lose it |
| While it is written to in each minute, unless someone was appending when it was cut | Built first. A model tester ran SQLite's `VACUUM` and then updated a row every 10 s: 12 KiB counted as 38 MiB, for good |
| **While it regains a thousandth, or 1 MiB, in each minute, if it was emptied and nobody was appending** | Chosen. A save that stalls for over a minute competes for room again |

## What checks it

`RandomCalls` in `tests/process/saving_test.cc` leaves saves half done among other users' calls, clones, snapshots and changing quotas, on a volume of 4 MiB.
Each save must end whole, each refused call must leave all files as they were, and each user's count must equal a recount.
Two of its first 120 seeds failed. A save had called `fallocate`, and a clone of the unfinished file then shared those blocks. Such a clone now gets holes for them.
