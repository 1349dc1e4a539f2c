# Three kinds of wait still count against clients

Status: open

**Found by** a model tester, and by the design of [the fix for outages](../outages-and-the-clocks.md).

| How it shows | Why that fix misses it |
|---|---|
| A client's gateway crashes, and its route takes 4 s to move to the other. Redis, with `timeout 5`, closes it | The clocks run while any gateway carries. Holding them would stop the timers of all who are served |
| The holder of a lock dials again while the only gateway is down, and loses the lock | Without a gateway the clocks stand only if the server has a connection. Nothing shows a SYN that has backed off |
| Under overload, an `epoll` loop times out a request that [waits for its turn](timers-overtake-hidden-input.md) | Slowing the clock was tried. It delayed everyone's timers |

**To try.** For the first, slow the clocks while no carrying gateway has clients. For the second, slow them after any outage that lost packets.

**Test.** `Timers.NorDoesThatOfAnEventLoop`, an expected failure, shows the last.
