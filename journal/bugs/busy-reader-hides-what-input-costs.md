# A reader that was always out of its share hid what its input cost

Status: fixed

**Found by** repeating the project's own test of [fair rounds](../fair-rounds.md) on an overloaded machine.

**How it showed.** One client pipelined Lua scripts of about 15 ms to Redis. In two runs of twenty, each request of a light client then
waited about 5 s, which is about what one 16 KiB read of such scripts takes. Entries stayed short, and the primary did not change.

**Cause.** The scripts read the clock, so Redis's thread ran out of its share in the pipeline's first turn. It went on
in turns of its own, whose time no connection was charged. Further input woke nobody meanwhile, and so seemed free. It was revealed as fast as
Redis read it, and the thread never blocked again.

**Fix.** A thread works for the connection that it last read, until it next finds nothing to do, and its own turns are charged to that
connection. While such a thread is out of its share, that connection's price does not forget, and nothing more
is revealed while what lies unread is priced above a round. The first version did this to every connection in the turn. Wrong prices
then lasted, and an overloaded Ganesha starved single clients.

**Options that lost.** Holding a connection back for as long as a thread works for it would stop the message that cancels that work. Charging
whichever thread ran out in a connection's turn would also cover a pool of workers. But a client that starts a long job, such as `BGSAVE`,
would then be slowed until the job ends. So a pool whose workers are all spent still queues requests as it does bare.

**Test.** The case `scripts` in `tests/cluster/test_fairness.py`, and `AReaderThatIsAlwaysBusyIsShownLittleAtATime` in `tests/tcp/turns_test.cc`.

**Cost.** Eight bytes for each thread.
