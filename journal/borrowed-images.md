# Checkpoints that do not stop the serving copy

**Problem.** With no fault at all, the hot load's p99 was 117 ms with the state in memory, and 340 to 630 on the lab's
one disk. An earlier trial traced that to checkpoints. The primary's one cut a minute stopped its server for 40 to 55 ms,
some 50,000 page faults followed, and a server that is 63% busy needed up to 3 s to drain the queue. Without those cuts p99
was 13 ms. The backups cut every 2 to 4 s, so one of them lagged 80% of the time, and their flushes filled the disk.
[Putting the cut off](checkpoint-timing.md) had only made it rarer. With 3,125 Samba processes it paused clients for 240 to 570 ms.

Each disk must still hold the whole state, so the primary cannot simply trim its log behind the backups' checkpoints.

## Two designs

**Borrowing.** The primary names an entry and a backup. The backup cuts there as before. The primary freezes only its
files, copies the backup's memory image by hash, and commits the two together. It takes the image only if both have files
of the same hash, so the result is exactly what a rebuild from that backup would give.

**Handing over.** A primary that is due hands over to the backup that cut last, and then cuts as a backup. That is commit 813001e.

| Simulator, seeds 1 to 1,000 | Before | Borrowing | Handing over |
|---|--:|--:|--:|
| Checkpoints | 21,254 | 24,719 | 26,049 |
| Hand-overs | 2,350 | 2,373 | 18,685 |
| Seeds that missed 1.5 s, beside a distant backup | 0 | 0 | 2 |
| Seeds in which slow primaries kept taking turns | 0 | 0 | 51 |

Handing over is far less code, and moves no image. But it undoes an operator's `switchover` and the move off a slow machine,
and it fills `history`. Borrowing was chosen.

## What it costs

- The files are still frozen on the serving thread: up to 8 ms under the hot load, where a backup's whole cut took up to 65.
- The changed part of the image crosses the network once more. Only one lot of 512 KiB is asked for at a time.
- Two disks hold one machine's memory. If that had gone wrong in a way that no digest showed yet, only the third disk could
  repeat what clients see later. A replay still cannot contradict them; it stalls. So the backups never borrow, and one that
  has ever diverged lends nothing.
- Backups cut less often, so after a power loss they have more log to run.

## Details that mattered

- **Who decides.** If backups kept their own schedule, one would start its cut just when the primary asked it, since both wait for
  the other backup to finish. So only the leader has a schedule, and a replica cuts by itself only when it is overdue.
  That removed the random spacing and the rules for taking turns.
- **How both cut at one entry.** The leader names its last entry in a message on the data link, ahead of the next. A mark
  in the log would have been obeyed again by every replay.
- **A returning replica** often asks the primary for a checkpoint before it has heard the backup. The earlier trial saw
  a needless cut in 10 of 17 rejoins. The primary now borrows for that too.
- **The runtime gives free space back** by punching holes, and must not while the replica's process writes the image into it.
