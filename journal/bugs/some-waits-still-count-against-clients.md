# Some waits still count against clients

Status: open

**Found by** a model tester, and by the design of [the fix for outages](../outages-and-the-clocks.md).

The server has one clock for all of its clients. It cannot stand for some while others are served.

| How it shows | What was tried |
|---|---|
| A client's gateway crashes, and its route takes 4 s to move to the other. Redis, with `timeout 5`, closes it | Fixed where all clients used that gateway: the clocks stand once nobody answers two probes. Standing at once had made a waiting client's reply 1.5 to 9 s late. While others are served, they still run |
| The holder of a lock gives up her connection in an outage, and her next SYN has backed off | Fixed where no data has passed since. 5020bd85 also slowed the clocks if all left within 0.5 s of their answers, and she kept her lock. But a client with one request looks the same, and its key of 3 s lived for over 14. ab8b0a16 undid that |
| She dials for each renewal, and the only gateway is down | Fixed, now that [standing makes no date late](../true-dates.md): monotonic time stands while she is expected. Holding the clock for any server that listens had [made dates late after every planned stop](catching-up-bent-the-clock-for-everyone.md) |
| Under overload, an `epoll` loop times out a request that [waits for its turn](timers-overtake-hidden-input.md) | Fixed for limits of a second or more, by showing input that has waited so long. Slowing the clock, in fafba9bb, had delayed everyone's timers |

**Tests.** `Outages.OneWhoseSynHasBackedOffIsAwaitedWhileOthersAreServed` and `Timers.NorDoesThatOfAnEventLoopWhoseInputCameJustInTime` are expected failures.
`Stall.AllAreCutOffUntilOneIsHeardOrHasAnOpenRoute`, `Outages.SoIsOneThatGaveUpItsConnection` and `Outages.OneThatLosesALateResendDoublesTheWait` cover the parts that are fixed,
as does `test_true_dates.py::test_monotonic_time_awaits_a_client_that_dials_while_no_gateway_runs`. `status` names the longest wait for a turn.
