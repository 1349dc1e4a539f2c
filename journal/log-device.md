# A device for the log

**Problem.** A replica writes each uploaded byte twice, to its log and to its files, so its disk must take 2.2 to 3 times the input. An earlier trial found that writing once would take over
2,500 lines, and ended no rejoin. Two devices halve each one's load, and keep the files' writes out of the log's queue. A link from `log` to another disk worked already, but nothing
noticed a device that was not mounted, and the log's room was still reckoned from the state folder's disk.

| Question | Option | Why, or why not |
|---|---|---|
| How the state folder records the place | A file with the path | Every reader must learn of it, and an earlier release would begin an empty log |
| | **`log` is a link** | Exports, the server's guard and 0.6.0 all follow it as they are |
| What the folder holds | The log itself | A mount point has `lost+found`, which an export would try to copy |
| | **`log`, an id and the marker of a state folder** | The guards that keep servers and imports out of state folders, and the sharing of a disk, then need no change |
| What tells its own from a foreign one | The group's and the replica's names | An earlier cluster has the same |
| | **A random id in both** | An emptied state folder then needs its log's folder emptied too. The message says so |
| An old copy of the log | A counter in both folders | Both can go back together. [The restart rule](restart-rule.md) catches either case, so nothing was added |
| A first use on the state folder's own device | Refuse, as not mounted | It cannot be told from a trial. It only warns: a later mount hides the id, and is refused then |
| Moving | A command, or the operator's `cp` | One more way to stop halfway |
| | **The replica moves it as it starts** | The new log is whole before two renames switch to it, so any start can finish or undo that |

Its gain was not measured.
