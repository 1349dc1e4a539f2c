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

