# When a commit itself is slow

**Problem.** Promise 4 is missed beside a slow surviving disk, and among distant nodes. Could another design keep it?

The primary crashed under the mean load. These are the longest waits in seconds, one run each on four shared cores, around the arrival of [rationing](input-ration.md) and larger writes, before the ration had its floor.

| | Before | After | The median request once service had resumed |
|---|--:|--:|--:|
| A surviving disk takes 150 ms a write | 1.6 | 1.1 | 0.3 |
| 300 ms | 4.3 | 2.8 | 0.5 to 1.5 |
| 500 ms, on another machine | | 4.4 | |
| Every node has 25 ms of delay each way, before the crash | 2.7 | 1.7 | 0.16 |
| The same, after it | 2.8 | 4.9 | 0.2 to 1.5 |

**What safety imposes.** A byte is acknowledged only once two disks hold it, so each of a client's round trips includes a commit. That is at least one write of the slow disk, or a round trip among the nodes.
A client that has ten segments in flight, as we saw BBR do after its round trip leapt, needs five round trips for 60 KB. At 300 ms that is 1.5 s, whatever we do.

**What it does not.** The first reply after a crash still needs [four writes in a row](bugs/crash-beside-a-laggard-misses-the-bound.md), where two might do. Nobody has built that, or traced the last row.
