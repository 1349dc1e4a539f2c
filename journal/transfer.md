# Transfers under load: keep the checkpoint that is being copied

**Problem.** The source [held nothing](volume.md) for a sink, and only put off its own commit while
its log had room. With a 64 MiB log under the hot load that is a fraction of a second. A replica that
had been away for 2.5 s had fetched 6,545 MiB of a 1,390 MiB checkpoint after 30 s, and was no
nearer: every round began again at the first file, and the live log that it stored filled its disk.

Holding the commit for longer would move the overflow to the source's log. Instead a commit now keeps
the blocks of the one checkpoint that is being copied, as a fourth bitmap. That costs at most one
more copy of the volume, and the source lets go if its disk is short. In the same audit run
(`--seed 206 --preset hot`), on a busy machine, each of four copies ended in 2.3 to 3.5 s.

**A source that died** went unnoticed for 15 s, which is the patience of a link whose far end may be
blocked on its disk. The log's own link to that peer notices sooner, and now ends the copy. In two
such crashes the next copy began 1 and 2 s after the first had, from the other peer.

## Is the transfer why a rebuild under the hot load is slow?

Mostly not. In one rebuild that took about 16 s, on 16 otherwise idle CPUs with all replicas on one
ext4 disk, two copies of about 1 GB took 3.0 and 2.7 s, and restoring memory after them about 3 s.
The rest is running the log: the server's thread is 70 to 76% busy just keeping up, so it gains
slowly. In another run, after a crash of the primary, the copies took 6 s and the replica had still
not caught up 30 s later.

The sink did wait for the disk after each 8 MiB, with its link idle. It now writes one lot back while
the next arrives. For 1,008 MB with no load, the two builds taking turns:

| Write-back | Seconds |
|---|---|
| In turn with receiving | 1.52, 1.52, 1.60, 1.61, 1.69, 1.54 |
| Beside it | 1.11, 1.12, 1.49, 1.26, 1.28, 1.16 |

## Why the volume's work stayed on the server's thread

It has [since left](thin-server-thread.md).

Under the hot load on ext4, in points of one CPU, from one 3 s profile of each of three replicas:

| The server's thread | `pread` | `pwrite` | All hashing |
|---|---|---|---|
| 71-76 | 7.5-8.4 | 4.6-5.7 | 3.0-3.6 |

A read must be finished and checked before the call returns, and over half of its cost is the copy
from the page cache, which a mapping would need too. Writes could go to another thread, but only by
way of a buffer, since the server may reuse its own at once. The ring that carries output to the
replica costs the thread about 5% for 250 MB/s, so such a buffer would cost about half of the 6
points that it could save, and every read and cut would have to look in it. Sharing one hash between
the digest and the block's pointer would save under a point. Neither was built. The gateway's and the
primary's threads were busier than the server's, at 87 and 86%.
