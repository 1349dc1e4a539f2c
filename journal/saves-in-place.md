# Can a save in place have an old version?

**Problem.** `scp` overwrites a file without emptying it. If that grows the file or fills its holes at a limit, neither version is left. A database makes the same calls, all day.

| Option | Verdict |
|---|---|
| Refuse the first write unless there is room for the holes | [Tried and undone](bugs/save-in-place-left-neither-version.md). It cannot see growth, and refused plain overwrites |
| Freeze the file, as a long clone does | Not built. Each overwritten block would need room, on a volume that is full |
| Move each replaced block to a nameless file | Not built. It copies nothing, but works only for files that no snapshot or clone shares. The rest, and the untouched tail at a refusal, need a copy anyway |
| Copy, always | Not built. Every recycled database log would be read from the disk before it is written |
| **Copy, only near a limit** | Chosen. It changes nothing in the volume, and a group with room pays one comparison for each write at a file's start |

"Near" is less room than 1 GiB and the file's length. The copy is the file's latest old version from the start, so it is counted and evicted like any other. A write that would be refused first copies the rest, 1 MiB in each turn.

A write that jumps ahead by more than 64 times its length ends the copy. That lets a file server's threads reorder a client's writes, and tells them from a database of over 256 KiB, which changes its header and then any page.

## What it costs

`pgbench -c 4 -T 10` at scale 4, with `max_wal_size` at 32 MB, ran against two groups at once on the same four cores. One had 700 MiB of room, and so copied, and the other over 3 GiB.

| Run | Near a limit, in transactions a second | Far from one |
|---|---|---|
| 1 | 61.2 | 61.1 |
| 2 | 70.5 | 71.3 |
| 3 | 82.0 | 79.7 |

The machine was overloaded, and so few transactions hardly recycle a log. So this rules out only a large cost. A quiet machine and a longer run are still needed.
