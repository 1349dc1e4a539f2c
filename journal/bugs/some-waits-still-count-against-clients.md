# Three kinds of wait still count against clients

Status: open

**Found by** a model tester, and by the design of [the fix for outages](../outages-and-the-clocks.md).

| How it shows | Why that fix misses it |
|---|---|
| A client's gateway crashes, and its route takes 4 s to move to the other. Redis, with `timeout 5`, closes it | The clocks run while any gateway carries. Holding them would stop the timers of all who are served |
| A client connects anew for each renewal of a lock, and loses it in a freeze of 14 s | The time of day stands only if the server has a connection. Nothing shows a SYN that has backed off |
| Under overload, an `epoll` loop that goes by the time of day times out a request that [waits for its turn](timers-overtake-hidden-input.md) | Only monotonic time is slowed, or dates would be minutes late with no fault |

**To try.** For the first, slow the clocks while no carrying gateway has clients. For the second, hold the time of day for any server that listens.

**Test.** `Outages.TheTimeOfDaySparesClientsWithoutAConnectionOrATurn`, an expected failure, shows the last two.
