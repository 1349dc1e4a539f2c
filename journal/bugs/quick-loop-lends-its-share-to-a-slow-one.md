# A slow loop ran on the share that a quick one had earned

Status: fixed in part

**Found by** an independent model tester.

**How it showed.** A thread made 300,000 quick calls for one request. For the next it computed for about 30 µs between calls, and another process's
client waited 1.0 to 1.6 s. Without the first request it waited 0.1 to 0.4 s. With twelve threads that polled in both ways, single entries took 7 s.

**Cause.** A [share](../fair-rounds.md) is counted in calls, and is sized by the thread's last timed turn, however long ago that was.

**Fix.** After 4,096 calls with no wait and no new input, a thread goes back to a new thread's pace, once. The neighbour now waits 0.15 to 0.34 s either way.
The twelve pollers' slowest message took under 3 s in two runs, and 3.9 s in a third. Before, it took 4.9 s in one run of ours and 13 s in the tester's, and 15 s in 0.3.0.

A later script with twelve such Python threads delayed another process by 0.3 to 0.4 s, both before and after [input got its own stage](yielding-loop-delays-others.md). It did not show the 3.9 s.

**Options that lost.** Neither was built. Forgetting the pace at every wait would hold any server that waits between requests to 64 KB of I/O for each millisecond of a round.
A share that ignores the round's length would starve the server when replicas are far apart.

**Left.** A loop that turns slow in its middle is still a surprise, as is any [long computation](../fair-rounds.md#what-is-left).

So is a slow request of only 300 calls, which held a neighbour for 3.7 s: `Shares.AfterALongWaitAThreadMustProveQuickAgain` is an expected failure.
At 7e0c55f8 a thread that had waited for half a second counted as new again, and that neighbour waited 0.35 s. But beside 300 busy clients of an event loop, a light one then waited 5 s, not 0.25. It was undone.

**Test.** `Shares.TheyGrowInAQuickLoopButALaterLoopStartsAfresh`, which failed before the fix.

**Cost.** A decrement for each call. A long quick loop needs four doublings to get its full share again.
