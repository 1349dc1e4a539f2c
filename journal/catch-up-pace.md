# Pacing a returning backup

**Problem.** On separate two-core machines, the worst pause of a run, 2,160 ms, came 4 s after a
partition healed ([the fleet](fleet.md)). We had inferred that the returning backup's catching up took
whatever it could get.

[Lots](what-commits-leave.md#a-laggards-backlog) have since replaced this pace.

## Reproducing it

One backup is cut off for 7 s under the mean load, and returns about 110 MB behind. The primary is
made short of something in one of three ways. The figures are the longest that any client waited
after the return, one for each run; before it, none waited more than 55 ms.

| The primary has | No pace | Paced by the other follower | And by its own clients |
|---|---|---|---|
| All that it wants | 8 ms | 4 ms | 24 ms |
| One core, shared with a busy loop | 382, 35 ms | 33 ms | 43, 49 ms |
| 700 Mbit/s, queued in its own interface | 884 ms | 1,913, 1,461 ms | 269, 64 ms |
| 700 Mbit/s, queued in a switch | 1,997 ms | | 66 ms |
| 560 Mbit/s, queued in a switch | 3,125 ms | | 837 ms |

The load itself needs about 460 Mbit/s. We expected the processor to be the cause, and it showed only
once. The network showed every time, and those machines' networks ran on their two cores.

## The choice

A fixed rate would be too slow for a strong machine or too fast for a weak one. So the rate doubles
while clients are not kept waiting, and halves when they are.

**The first signal was not enough.** A queue anywhere on the primary delays the other follower's
acknowledgments, so we timed those. But Linux lets each socket put only a little into its own
interface. The queue stayed at 5 ms, acknowledgments were prompt, and the laggard took 50 MB/s while
replies backed up behind the gateway's socket. The primary now also reports when replies have waited
15 ms for a gateway's link, or entries for the server.

**There is a floor**, a quarter of the load and 2 MiB/s above what keeps up, because a group is
unprotected until the backup is back. At 560 Mbit/s the floor alone nearly fills the link.

**The price** is time to become ready: 1.2 s against 0.8 with nothing short, about 6 s against 3 to 4
at 700 Mbit/s, and 17 s against 4.5 at 560.

Not paced: the copy of a checkpoint, and up to 48 MiB that was already queued for a follower whose
link survived a short freeze.

## The primary that was deposed at a heal

We guessed that the backlog had held up its beats. That did not happen in any run above, even with
16 MB of queue, and a queue that grows by slow start widens the gap between beats only twofold. One
thing does differ at that moment. Usually a backup's false suspicion is refused by the other, which
still hears the primary. A replica that has just returned may reach that backup before it reaches the
primary, and then agrees. Making it wait would slow a real failover, so we left it. Why the backup
heard nothing for about 90 ms is still unknown.
