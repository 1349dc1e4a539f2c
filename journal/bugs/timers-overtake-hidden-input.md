# Under overload, a read timed out while its input waited for a turn

Status: fixed

**Found by** a model tester.

**How it showed.** With no fault, a server whose threads `poll` for 2 s reset about 175 of 300 clients, though each had sent its request of 20 ms at once. Cheap requests, and the bare server, passed.

**Cause.** `Turns` hides a costly connection's input for a whole rotation, and the deadlines of its readers fired meanwhile.

**Fix.** A read, `poll` or `select` whose time is up waits on if its input is only hidden. An event loop keeps its own deadlines, and no call shows whose they are.
So before timers fire, input that has waited 0.75 to 1 s for its turn is *shown*: it joins the ready lists of the `epoll` sets that watch it, and a read gets it, but no thread is woken.
A loop that runs anyway finds it at its next call, and one that sleeps finds it when its own timeout ends. A server with a process for each client is thus still served in turns.

**Tried and undone.** fafba9bb also slowed monotonic time to a twentieth once input had waited a second, and an `epoll` server then answered all 300. But a model tester showed that everyone's timers crawled, with no fault.
Beside 300 busy clients, a heartbeat of 1 s came after up to 15, where 0.5.0 took 1.6. Making up the 34 s that were lost then shortened every lease.

**Options that lost,** on paper. Revealing all that a wait watches when it times out would end fairness at each tick of an event loop. Revealing whatever has waited a second *and waking its reader*
makes one entry of the whole rotation, which holds up every light client of a forking server too. Holding the time of day too would make dates minutes late, with no fault.

**Left.** A limit of under a second can still run out on a request that waits for its turn. So can an alarm whose handler ends the process without looking.

**Tests.** `Timers.NoWaitEndsWhileItsInputWaitsForATurn`, `Timers.NorDoesThatOfAnEventLoop` and `HiddenInput.WhatHasWaitedASecondIsShownAndStillGetsItsWakeUp`.

**Cost.** A plain wait can last a second longer than its timeout. Once a rotation takes over a second, the light clients of the same event loop wait behind what was shown, as they do on the bare server.
