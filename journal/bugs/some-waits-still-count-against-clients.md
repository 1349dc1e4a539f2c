# Three kinds of wait still count against clients

Status: open

**Found by** a model tester, and by the design of [the fix for outages](../outages-and-the-clocks.md).

| How it shows | Why that fix misses it |
|---|---|
| A client's gateway crashes, and its route takes 4 s to move to the other. Redis, with `timeout 5`, closes it | The clocks run while any gateway carries. Holding them would stop the timers of all who are served |
| The holder of a lock dials again while the only gateway is down, and loses the lock | Without a gateway the clocks stand only if the server has a connection. Nothing shows a SYN that has backed off |
| Under overload, an `epoll` loop that goes by the time of day times out a request that [waits for its turn](timers-overtake-hidden-input.md) | Only monotonic time is slowed, or dates would be minutes late with no fault |

**To try.** For the first, slow the clocks while no carrying gateway has clients. For the second, slow them after any outage that lost packets.

**Test.** `Outages.TheTimeOfDaySparesInputThatWaitsForItsTurn`, an expected failure, shows the last.
