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

**Handing over.** A primary that is due hands over to the backup that cut last, and then cuts as a backup. That is commit 813001e,
and a86e37f on top of [fair rounds](fair-rounds.md).

| Simulator, seeds 1 to 1,000 | Before | Borrowing | Handing over |
|---|--:|--:|--:|
| Checkpoints | 21,254 | 24,719 | 26,049 |
| Hand-overs | 2,350 | 2,373 | 18,685 |
| Seeds that missed 1.5 s, beside a distant backup | 0 | 0 | 2 |
| Seeds in which slow primaries kept taking turns | 0 | 0 | 51 |

Each of these is one run of 45 s on 32 quiet AMD cores, with the state in memory and every connection verified.

| p50 / p99 / worst pause, ms | Borrowing | Handing over |
|---|---|---|
| The hot load | 2.9 / 7.2 / 85 | 2.9 / 21.5 / 89 |
| The same with one replica down, 30 s | 3.1 / 6.4 / 110 | |
| Redis with 1 GB, an append-only file and forked saves | 1.8 / 51 / 99 | 1.9 / 47 / 105 |

Handing over is far less code, and moves no image. But it trebled the hot load's p99, it undoes an operator's `switchover` and the move off a slow machine,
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
- **That was not enough on a starved machine.** The only backup lagged by over 500 ms after its cut, so the returning replica turned to the
  primary, which saw no ready backup and cut. A backup now stays the source up to a lag of 3 s.
- **The primary now trims its log every few seconds,** and in the same run the returning replica had to copy twice. So the log keeps all that it
  has room for while a peer is being rebuilt. Likewise, a long restore is not given up for a newer copy while the disk has room for its backlog.
- **Seed 707 of the simulator** then wiped two disks while the third replica was in the middle of a rebuild, so that no disk had any state. No promise covers
  that, and the scenario of two lost logs now wipes no further disk at such a moment. Trimming sooner makes such rebuilds a little more common.
- **The runtime gives free space back** by punching holes, and must not while the replica's process writes the image into it.

## Around it

These were not measured one by one, except the last. With all of them, six crashes in a row under the hot load paused clients for 71 to 138 ms, of which 61 were
suspicion, and their rejoins for 13 to 74.

Five more, at a later commit, paused them for 84 to 114 ms, and their rejoins for 15 to 111. `TCP_CC_INFO` showed the client's own BBR probe in both
of those that were over 26 ms. Twice the hot load saturates the server: a crash paused it for 200 ms and the rejoin for 772, over 25 s. In a second run the rejoin had
not ended after 40 s.

- No reply waits for the digest of a backup that is cutting, lags by 10 ms, or has stored nothing of this epoch.
- A backup that is cutting or lags stands last in an election.
- The primary rests only for a backup that has gained nothing by itself in 3 s. Resting a quarter of the time had overloaded any server that was more than 75% busy.
- After each MiB of write-back the disk is left alone for twice as long as that took.

| The hot load, all three replicas on one virtual disk, one run of 40 s each | MB/s written | p50 / p99 / worst pause, ms |
|---|--:|---|
| A disk that kept up, paced | 843 | 2.5 / 8.2 / 104 |
| One that did not, at full speed | 642 | 114 / 344 / 3,793 |
| The same, paced | 690 | 5.6 / 203 / 1,487 |
| Another such disk, paced | 748 | 4.2 / 213 / 670 |
| The same, with writes left to settle for 15 s in place of 1; dropped | 667 | 6.1 / 227 / 713, and a change of primary |

Three logs take 500 MB/s and three volumes up to 450 more, so no pace makes that fit. A checkpoint's final `fdatasync` also takes whatever
was written since the cut, so write-back must outrun the server first, and rests less until it does. Syncing one block after `sync_file_range` would avoid
that on ext4 and XFS. It was not built: nothing promises it, and where that call does nothing it would lose data.
