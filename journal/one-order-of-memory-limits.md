# One order for refusals, grants and kills

A model tester found five ways to have a server killed, or kept down, within its limits. Each part had its own formula: the runtime's refusal
followed `memory_limit` and its grant did not, the fleet asked for the server's memory once where the limit needs it twice, and one
copy's size stood for all three. `runtime/channel/memory_steps.h` now has the formulas. The options below were reasoned through, and only the chosen ones were built.

## How far `memory_limit` reaches

| Option | What follows |
|---|---|
| The grant is `memory_limit` | The manual advises up to eleven times the use. A grant beyond the machines excuses every death, so a request that fills them would stall the group for good |
| `memory_limit` only bounds a process | Servers that use 65% of their machines today, as documented, would get ENOMEM |
| **It raises the refusal and the grant, within what the machines have** | Chosen. The refusal is at most at 13/16, and the grant at most at the kill's 7/8 |

A replica whose runtime was killed still judges by at most half of its machine. With the higher grant, the test of whether neighbours were to blame would have had only 1 GiB of margin.

## Whose figure counts

| Option | What follows |
|---|---|
| A checkpoint remembers its pages of zeros | It would also cover three restored copies. But equal pages and memory on the disk differ in the same way |
| The middle figure | With two restored copies, the third fills its machine while the group is called protected |
| The primary's, plus each backup's last excess | Meters sample at different moments. A peak that only a backup saw would be added to the next peak, and refuse a server that never neared its limit |
| **The largest, less what the primary has since freed** | Chosen. It is never above a size that was measured, and any backup's figure would be logged after a failover anyway |

## Clean pages of mapped files

We first meant not to count them, as on Linux. But they lie in memory files, which Linux cannot drop, so they would have passed for a neighbour's.
They count, and the cache shrinks instead. Its size is part of what is measured, so giving it all the room that is left would make it swing for ever. With half, it settles.

## The reserve

A reserve by measured use would let a server leak into untouched segments. One by mapped bytes is the same on every replica, needs no new state, and cannot be exceeded.
