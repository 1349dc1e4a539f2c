# The log's limit

**Problem.** A replica trims its log at its own checkpoint, and nothing made input wait for checkpoints. Logs on quick devices [filled them](bugs/logs-filled-their-own-devices.md).

## Where the limit lies

Several rules already let the log reach `log_size` and half of what is still free, which comes to about a third of the disk: a copy, a doubt and a sweep may each put a cut off for so long.
A cut is committed only once a later entry has confirmed its digest. So a limit at that very point could leave a replica with a cut that it may not confirm. The limit lies half of `log_size` further on.

| Option | Verdict |
|---|---|
| `log_size` itself | A busy group would stop at each checkpoint. Its spare room exists to avoid that |
| One and a half times the free part | 43% of the disk, where the manual says a third |
| **One and a half times `log_size`, and the free part** | Chosen. The manual already reserves the first, and allows the second |

## Who waits

| Option | Verdict |
|---|---|
| The fullest replica binds the group | One stuck state disk would stop all clients |
| A full backup gives up its state, and drops what both peers hold | Two backups could each count on the other, and leave entries on one disk. Only the leader may decide that, and it already does for a backup that falls far behind |
| **The primary and its roomier backup bind the group. A full backup takes no more** | Chosen. It needs one more figure in a `Condition` |

**What the first version missed.** A model tester slowed only the primary's state disk. Its own log then shut the window for 26 s at each checkpoint, and it kept its role, where 0.7.0 had failed and so made way.
And the server's clocks ran while nothing was read, so Samba let rivals in. The primary now hands over if both backups have twice its room, and a shut window counts as an outage.

`simulate full-log` checks that the clocks stand.

A backup stops only if a quarter of `log_size` follows its cut, so that it holds the entries that confirm it.

## How input slows down

Shutting the window at the limit would stop uploads for the rest of a checkpoint, which on a slow disk is tens of seconds. So the room is given out as if it had to last 4 s: the rate falls with the room, and rises at the next checkpoint.
The hot load needs 624 MB of room to be unaffected. Small requests pass the window, so at the limit itself the primary stops reading from the gateways. It still logs five entries a second, since those confirm the cut.

## At the hot load

The room follows the free space, from which both the log and the server's new blocks take. So it falls about twice as fast as input comes, and [small requests stalled](bugs/logs-limit-stalled-small-requests.md).
Each row is one run on 14 quiet cores, with `log_size = "1GiB"` and disks of 7 GB that take 343 MB/s, before any fault. The two changes were not timed apart.

| | The least input in a second, MB/s | Small requests' worst wait while the limit held, ms | An upload's longest standstill, ms |
|---|--:|--:|--:|
| A quarter of the room each second | 2 | 1,505 | 4,336 |
| Cuts wait half as long, and bulk's share shrinks with the last of the room | 44 | 68 | 1,767 |

| Option that was not built | Why |
|---|---|
| The room must last longer than 4 s | It would slow uploads whenever under 2 GB are left |
| A reserve that bulk cannot use | Uploads would stop altogether there |
| The room is spread over the time that the checkpoint still needs | That is the best rate, but no replica knows that time |
