# A reader that is always out of its share hides what its input costs

Status: open

It shows in about one run in ten, so there is no strict expected failure.

**Found by** repeating the project's own test of [fair rounds](../fair-rounds.md) on an overloaded machine.

**How it shows.** One client pipelines Lua scripts of about 15 ms to Redis. In two runs of twenty, each request of a light client then
waited about 5 s, which is about what one 16 KiB read of such scripts takes. Entries stayed short, and the primary did not change.

**Cause,** by reading. The scripts read the clock, so Redis's thread runs out of its share in the pipeline's first turn. It goes on
in turns of its own, whose time no connection is charged. Further input wakes nobody meanwhile, and so seems free. It is revealed as fast as
Redis reads it, and the thread never blocks again.

**The likely cure.** Charge a thread's later turns to the connection in whose turn it ran out, and reveal no more of that connection's input
while what lies unread is priced above a round. A thread that never blocks again must not starve that connection.

**Test.** The case `scripts` in `tests/cluster/test_fairness.py`. It is marked slow, and CI leaves it out.
