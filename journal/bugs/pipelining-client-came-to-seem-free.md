# A pipelining client came to seem free

Status: fixed

**Found by** a model tester.

**How it showed.** One Redis client pipelined `SORT`s of under 1 ms each for 4 s, and then left with a reset. The 1,000 light clients beside it waited 1.6 to 3.1 s, again and again. One read of 16 KiB is 780 of those requests.

| Cause | Fix |
|---|---|
| A part that was revealed while Redis's thread was out of its share was timed at 1 µs, since nobody read it. So the price collapsed. [The earlier fix](busy-reader-hides-what-input-costs.md) covered only the connection that the thread had last read | While any thread is out of its share, a part that lies unread at its turn's end keeps its price |
| A reset revealed all hidden input at once | The reset stays hidden behind that input, as if it were still on its way. A write finds it at once, and then reveals everything |
| The first turn goes by the price of what the client sent before, which was cheap. So it revealed more than one read | Once the reader has proved busy, what it has not read or peeked at is hidden again |

With the first two fixes, only the pipeline's first second still held others up, by two reads: 0.8 to 1.9 s on a busy machine. With all three they waited 0.87 to 1.06 s there, once for each pipeline, and the client got the replies of just one read meanwhile.

**Options that lost.** An earlier trial showed the reset at once and hid only the input. But then `poll` reports an error while a read gives EAGAIN, and a server that drains and closes would lose acknowledged input.
Letting writes wait until the reset's turn would have Redis run minutes of requests for a client that has gone. An urgent byte and `shutdown` still reveal everything, so such a client is served as by the bare server.

**Tests.** `TurnsTest.InputThatNobodyCouldReadKeepsItsPrice`, and in `HiddenInput`: `AResetStaysBehindAPipelineAndLosesNoneOfIt`, `AWriteFindsThatResetAndAllTheInput` and `WhatACostlyReadHasLeftIsHiddenAgainUnlessTheServerHasSeenIt`.

**Cost.** Eight bytes for each connection. Nothing can know a request's cost before its first read, so that one read remains.
