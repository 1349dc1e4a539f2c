# With one replica down, one wrong clock dragged the server's

Status: fixed

**Found by** an independent model tester.

**How it showed.** With one backup down and the other an hour slow, a freeze of 4 s was never made up, and the server then lost a tenth of every second. A primary whose
clock gained in small steps took the server 15 s ahead in 10 s, and a Redis key expired early.

**Cause.** With two readings, the group's own time stood in for the third. Lying between the two, it was the median, and it runs a tenth slow. And it followed any
clock within a second of it, so a drifting clock carried its own judge along.

**Fix.** Every replica keeps the time on which the machines last agreed, and carries it on by its steady clock (`AgreedTime`). It moves only to the median of three, or
as little as puts it between two that agree. Of two that disagree, the one nearer to it is believed. Backups keep it too, since a freeze ends in an election, and a new primary
has only the logged time, which is as old as the outage.

A replica that has never seen two clocks agree goes by the logged time. If one machine's steady clock is as wrong as its wall clock, two machines cannot tell which is right.

**Tests.** `GroupClock.OneSlowClockOfTwo*` and `GroupClock.OneClockOfTwoThatDrifts*` in `tests/replica/group_clock_test.cc`.

**Cost.** One reading of the wall clock for each condition that a peer sends.
