# A disk's hiccup cost a returning backup its copy of the server

Status: fixed

**Found by** the audit's hot parts, with a throwaway trace of each replica twice a second.

**How it showed.** On a new virtual machine, a replica that was frozen for 1.8 s was not ready a minute later. It had come from 179 MB behind to 106 when the leader had it skip its backlog.
It waited 13 s for a checkpoint, and was told to skip again in the last second of that copy. It copied three in all.

**Cause.** [A skip](crash-beside-a-laggard-misses-the-bound.md) is for when the other backup is gone. But any 120 ms without a commit brought one, and all three disks often took 200 to 600 ms over a write.

**Fix.** While the other backup is heard and counts, the laggard skips only once commits, or that backup's disk, have stood for 700 ms.

| Option that lost | Why |
|---|---|
| Never skip while the other backup lives | A stuck disk beside a laggard would miss 1.5 s |
| Keep all of the log during a copy, so that one is enough | The log would outgrow the room that the manual gives it |

Neither was built.

**What is left.** This was one cause of several. [A rejoin on that machine still took 59 s](../hot-rejoins.md#a-trace-on-a-new-machine).

**Test.** `LaggardWatchTest.ADisksHiccupCostsNoCopyOfTheServerButAStuckDiskIsNotAwaited`, which saw a skip after 130 ms.

**Cost.** A disk that sticks beside a laggard holds commits up for 700 ms, and not 120 to 350. A crash takes no longer.
